// The methods of weir.Native, over weir/c.h. Text crosses as UTF-8 in byte arrays, since JNI's own encoding differs.

#include <weir/c.h>

#include <atomic>
#include <bit>
#include <cerrno>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "weir_Native.h"

namespace {

JavaVM* vm;
jmethodID on_checkpoint, on_unreachable, on_event, on_answer, on_status, on_ended, on_waiting, on_snapshot_end;
jmethodID on_caught_up, on_held, on_listed, on_memory_moved, on_thread_started;

/// The calling thread's way into Java. A client's thread is attached by its first callback, until it ends.
struct Attachment {
  Attachment() {
    if (vm->GetEnv(reinterpret_cast<void**>(&env), JNI_VERSION_10) == JNI_OK) return;
    JavaVMAttachArgs thread{JNI_VERSION_10, const_cast<char*>("weir-client"), nullptr};
    if (vm->AttachCurrentThreadAsDaemon(reinterpret_cast<void**>(&env), &thread) != JNI_OK) std::abort();
    is_clients = true;
  }
  ~Attachment() {
    if (is_clients) vm->DetachCurrentThread();
  }

  JNIEnv* env = nullptr;
  bool is_clients = false;
  jlong* steps = nullptr;  ///< See weir.ExitWatch. Every listener keeps it alive.
};
thread_local Attachment attachment;

/// A Java object that is passed to a callback. A client's thread never returns to Java, which would drop the reference.
template <class Reference>
struct Local {
  ~Local() {
    if (reference) attachment.env->DeleteLocalRef(reference);
  }
  Reference reference;
};

jbyteArray to_java(JNIEnv* env, weir_bytes bytes) {
  if (env->ExceptionCheck()) return nullptr;
  jbyteArray array = env->NewByteArray(bytes.size);
  if (array) env->SetByteArrayRegion(array, 0, bytes.size, reinterpret_cast<const jbyte*>(bytes.data));
  return array;
}

Local<jbyteArray> local(weir_bytes bytes) { return {to_java(attachment.env, bytes)}; }
Local<jbyteArray> local_unless_empty(weir_bytes bytes) {
  return {bytes.size ? to_java(attachment.env, bytes) : nullptr};
}

/// A copy of a Java array.
class Text {
 public:
  Text(JNIEnv* env, jbyteArray array) : text_(env->GetArrayLength(array), '\0') {
    env->GetByteArrayRegion(array, 0, text_.size(), reinterpret_cast<jbyte*>(text_.data()));
  }
  operator weir_bytes() const { return {text_.data(), text_.size()}; }

  // A part of it is named as weir.Event says.
  weir_bytes part(jlong span) const { return {text_.data() + (span >> 32), static_cast<std::uint32_t>(span)}; }

 private:
  std::string text_;
};

struct Listener {
  jobject object;
  std::string publisher;  ///< Of the last delivery. It is passed again only when it changes.
  std::vector<jlong> delivery;
};

weir_context context_for(JNIEnv* env, jobject object) {
  return {new Listener{env->NewGlobalRef(object)}, [](void* data) {
            attachment.env->DeleteGlobalRef(static_cast<Listener*>(data)->object);
            delete static_cast<Listener*>(data);
          }};
}

void introduce_thread(JNIEnv* env, jobject listener) {
  const Local<jobject> steps{env->CallObjectMethod(listener, on_thread_started)};
  if (!env->ExceptionCheck()) attachment.steps = static_cast<jlong*>(env->GetDirectBufferAddress(steps.reference));
}

void count_step() {
  const std::atomic_ref<jlong> steps(*attachment.steps);
  steps.store(steps.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

/// The Java side catches all that the application throws. If the JVM cannot even make the call, as when its heap is
/// full, then going on would confirm an event that nobody saw.
template <class... Arguments>
void call(void* data, jmethodID method, Arguments... arguments) {
  JNIEnv* const env = attachment.env;
  const jobject listener = static_cast<Listener*>(data)->object;
  if (!attachment.steps && !env->ExceptionCheck()) introduce_thread(env, listener);
  if (!env->ExceptionCheck()) {
    count_step();
    env->CallVoidMethod(listener, method, arguments...);
    count_step();
  }
  if (!env->ExceptionCheck()) return;
  env->ExceptionDescribe();
  env->FatalError("a callback of the Weir client could not be made");
}

/// The ordinals of weir.Delivery.Kind.
constexpr jint kEvent = 0, kSnapshot = 1, kLeft = 2;

/// Describes the event's attributes and payload as weir.Event says.
void append_layout(std::vector<jlong>& words, weir_bytes event) {
  const auto span = [event](weir_bytes part) -> jlong {
    return part.size ? (part.data - event.data) << 32 | part.size : 0;
  };
  weir_attribute attributes[WEIR_MAX_ATTRIBUTES];
  weir_bytes payload;
  const std::size_t count = weir_read_event(event, attributes, WEIR_MAX_ATTRIBUTES, &payload);
  for (const weir_attribute& attribute : std::span(attributes, count)) {
    words.push_back(span(attribute.name));
    words.push_back(attribute.type);
    if (attribute.type == WEIR_STRING || attribute.type == WEIR_ARRAY) words.push_back(span(attribute.value.string));
    if (attribute.type == WEIR_INTEGER) words.push_back(attribute.value.integer);
    if (attribute.type == WEIR_REAL) words.push_back(std::bit_cast<jlong>(attribute.value.real));
    if (attribute.type == WEIR_BOOLEAN) words.push_back(attribute.value.boolean);
  }
  words.push_back(span(payload));
}

/// Each call into the JVM is dear. So a delivery is laid out in memory that Session.onEvent() copies it from.
template <jint kKind>
void deliver(void* data, const weir_delivery* delivery) {
  Listener& listener = *static_cast<Listener*>(data);
  const std::string_view publisher(delivery->publisher.data, delivery->publisher.size);
  const bool is_new = publisher != listener.publisher;
  if (is_new) listener.publisher = publisher;

  std::vector<jlong>& words = listener.delivery;
  const std::size_t capacity = words.capacity();
  words.assign(delivery->subscriptions, delivery->subscriptions + delivery->subscription_count);
  append_layout(words, delivery->event);
  const std::size_t event_at = words.size();
  words.resize(event_at + delivery->event.size / sizeof(jlong) + 1);
  std::memcpy(&words[event_at], delivery->event.data, delivery->event.size);
  if (words.capacity() != capacity) {
    const Local<jobject> memory{attachment.env->NewDirectByteBuffer(words.data(), words.capacity() * sizeof(jlong))};
    call(data, on_memory_moved, memory.reference);
  }
  call(data, on_event, local_unless_empty(is_new ? delivery->publisher : weir_bytes{}).reference,
       jlong(delivery->number), jint(delivery->subscription_count), jint(event_at), jint(delivery->event.size), kKind,
       jlong(delivery->time_ns));
}

void end_snapshot(void* data, std::int64_t id, weir_outcome outcome) {
  call(data, on_snapshot_end, jlong(id), local_unless_empty(outcome.code).reference, local(outcome.message).reference);
}

void answer(void* data, weir_outcome outcome, weir_bytes publisher, std::uint64_t number) {
  call(data, on_answer, local_unless_empty(outcome.code).reference, local_unless_empty(outcome.message).reference,
       local_unless_empty(publisher).reference, jlong(number));
}

void tell_status(void* data, const weir_status* status) {
  call(data, on_status, jboolean(status->connected), jboolean(status->resumed), jboolean(status->is_standing_by),
       local(status->broker).reference, local(status->reason).reference, jboolean(status->last_sequence != nullptr),
       jlong(status->last_sequence ? *status->last_sequence : 0));
}

void tell_end(void* data, weir_outcome outcome) {
  call(data, on_ended, local(outcome.code).reference, local(outcome.message).reference);
}

void tell_wait(void* data, weir_bytes waiting_for) { call(data, on_waiting, local(waiting_for).reference); }

void tell_caught_up(void* data) { call(data, on_caught_up); }

/// It fails only if the session ends, and Java hears of that anyway.
void tell_held(void* data, weir_outcome outcome, const std::int64_t* ids, const weir_bytes* filters,
               std::size_t count) {
  if (outcome.code.size != 0) return;
  for (std::size_t at = 0; at < count; ++at) call(data, on_held, jlong(ids[at]), local(filters[at]).reference);
  call(data, on_listed);
}

weir_client* client_of(jlong handle) { return std::bit_cast<weir_client*>(handle); }
weir_channel* channel_of(jlong handle) { return std::bit_cast<weir_channel*>(handle); }

}  // namespace

extern "C" JNIEXPORT jint JNI_OnLoad(JavaVM* loader, void*) {
  vm = loader;
  JNIEnv* const env = attachment.env;
  on_thread_started = env->GetMethodID(env->FindClass("weir/Listener"), "onThreadStarted", "()Ljava/nio/ByteBuffer;");
  const jclass client = env->FindClass("weir/Client"), channel = env->FindClass("weir/Channel");
  on_checkpoint = env->GetMethodID(client, "onCheckpoint", "(J)V");
  on_unreachable = env->GetMethodID(client, "onUnreachable", "([B[B)V");
  on_answer = env->GetMethodID(channel, "onAnswer", "([B[B[BJ)V");
  on_status = env->GetMethodID(channel, "onStatus", "(ZZZ[B[BZJ)V");
  on_ended = env->GetMethodID(channel, "onEnded", "([B[B)V");
  const jclass session = env->FindClass("weir/Session");
  on_event = env->GetMethodID(session, "onEvent", "([BJIIIIJ)V");
  on_memory_moved = env->GetMethodID(session, "onMemoryMoved", "(Ljava/nio/ByteBuffer;)V");
  on_snapshot_end = env->GetMethodID(session, "onSnapshotEnd", "(J[B[B)V");
  on_waiting = env->GetMethodID(session, "onWaiting", "([B)V");
  on_caught_up = env->GetMethodID(session, "onCaughtUp", "()V");
  on_held = env->GetMethodID(session, "onHeld", "(J[B)V");
  on_listed = env->GetMethodID(session, "onListed", "()V");
  return JNI_VERSION_10;
}

jboolean Java_weir_Native_isClientsThread(JNIEnv*, jclass) { return attachment.is_clients; }

jlong Java_weir_Native_newClient(JNIEnv* env, jclass, jobject listener, jbyteArray servers, jbyteArray credential,
                                 jbyteArray ca, jboolean has_checkpoints) {
  const Text texts[] = {{env, servers}, {env, credential}, {env, ca}};
  weir_client_options options{texts[0], texts[1], texts[2], context_for(env, listener)};
  if (has_checkpoints)
    options.on_checkpoint = [](void* data, std::uint64_t checkpoint) { call(data, on_checkpoint, jlong(checkpoint)); };
  options.on_unreachable = [](void* data, weir_bytes address, weir_bytes reason) {
    call(data, on_unreachable, local(address).reference, local(reason).reference);
  };
  weir_client* const client = weir_client_new(&options);
  if (const int error = errno; !client)
    env->ThrowNew(env->FindClass("java/lang/IllegalStateException"), std::strerror(error));
  return std::bit_cast<jlong>(client);
}

void Java_weir_Native_abandonClient(JNIEnv*, jclass, jlong client) { weir_client_abandon(client_of(client)); }

void Java_weir_Native_confirm(JNIEnv*, jclass, jlong client, jlong checkpoint) {
  weir_confirm(client_of(client), checkpoint);
}

jbyteArray Java_weir_Native_deleteSession(JNIEnv* env, jclass, jlong client, jbyteArray name, jlong timeout_ms) {
  std::string failure;
  const auto note = [](void* data, weir_outcome outcome) {
    if (outcome.code.size == 0) return;
    auto& text = *static_cast<std::string*>(data);
    text.append(outcome.code.data, outcome.code.size).append(" ").append(outcome.message.data, outcome.message.size);
  };
  weir_delete_session(client_of(client), Text(env, name), timeout_ms, note, &failure);
  return to_java(env, {failure.data(), failure.size()});
}

jlong Java_weir_Native_newPublisher(JNIEnv* env, jclass, jlong client, jobject listener, jbyteArray name,
                                    jbyteArray advertisement, jbyteArray sequence, jboolean is_standby,
                                    jboolean resumes, jlong resume_after, jbyteArray key, jlong sequence_epoch,
                                    jlong key_ttl_ms) {
  const Text texts[] = {{env, name}, {env, advertisement}, {env, sequence}, {env, key}};
  const weir_channel_options options{.name = texts[0],
                                     .advertisement = texts[1],
                                     .sequence = texts[2],
                                     .is_standby = is_standby != 0,
                                     .context = context_for(env, listener),
                                     .on_answer = answer,
                                     .on_status = tell_status,
                                     .on_ended = tell_end,
                                     .resume_after = resumes ? &resume_after : nullptr,
                                     .key = texts[3],
                                     .overflows_in_any_callback = true,
                                     .sequence_epoch = static_cast<std::uint64_t>(sequence_epoch),
                                     .key_ttl_ms = key_ttl_ms};
  return std::bit_cast<jlong>(weir_publisher_new(client_of(client), &options));
}

jlong Java_weir_Native_newSession(JNIEnv* env, jclass, jlong client, jobject listener, jbyteArray name, jint mode,
                                  jboolean accept_gap, jint gap_filters, jboolean wants_times, jboolean takes_leaves,
                                  jlong conflate_ms, jint replayed, jlong from_ns, jbyteArray from_publisher,
                                  jlong from_number) {
  const Text text(env, name), publisher(env, from_publisher);
  const weir_replay_start from{from_ns, publisher, std::uint64_t(from_number), std::uint32_t(replayed)};
  const weir_channel_options options{.name = text,
                                     .mode = weir_open_mode(mode),
                                     .accept_gap = accept_gap != 0,
                                     .context = context_for(env, listener),
                                     .on_event = deliver<kEvent>,
                                     .on_answer = answer,
                                     .on_status = tell_status,
                                     .on_ended = tell_end,
                                     .on_waiting = tell_wait,
                                     .wants_times = wants_times != 0,
                                     .conflate_ms = conflate_ms,
                                     .from = replayed ? &from : nullptr,
                                     .on_snapshot = deliver<kSnapshot>,
                                     .on_snapshot_end = end_snapshot,
                                     .on_left = takes_leaves ? &deliver<kLeft> : nullptr,
                                     .on_caught_up = tell_caught_up,
                                     .overflows_in_any_callback = true,
                                     .gap_filters = std::uint32_t(gap_filters)};
  return std::bit_cast<jlong>(weir_session_new(client_of(client), &options));
}

jbyteArray Java_weir_Native_name(JNIEnv* env, jclass, jlong channel) {
  return to_java(env, weir_channel_name(channel_of(channel)));
}

void Java_weir_Native_close(JNIEnv*, jclass, jlong channel) { weir_channel_close(channel_of(channel)); }
void Java_weir_Native_abandon(JNIEnv*, jclass, jlong channel) { weir_channel_abandon(channel_of(channel)); }
jboolean Java_weir_Native_erase(JNIEnv*, jclass, jlong session) { return weir_erase(channel_of(session)); }

void Java_weir_Native_list(JNIEnv* env, jclass, jlong session, jobject listener) {
  weir_subscriptions(channel_of(session), context_for(env, listener), tell_held);
}

jint Java_weir_Native_change(JNIEnv* env, jclass, jlong session, jint op, jlong id, jbyteArray filter, jint flags) {
  return weir_change_with(channel_of(session), weir_change_op(op), id, Text(env, filter), flags);
}

jint Java_weir_Native_publish(JNIEnv* env, jclass, jlong publisher, jbyteArray bytes, jlongArray given) {
  const Text text(env, bytes);
  std::vector<jlong> layout(env->GetArrayLength(given));
  env->GetLongArrayRegion(given, 0, layout.size(), layout.data());
  std::vector<weir_attribute> attributes(layout.size() / 3);
  const jlong* row = layout.data();
  for (weir_attribute& attribute : attributes) {
    attribute = {text.part(row[0]), weir_type(row[1])};
    if (attribute.type == WEIR_STRING || attribute.type == WEIR_ARRAY) attribute.value.string = text.part(row[2]);
    if (attribute.type == WEIR_INTEGER) attribute.value.integer = row[2];
    if (attribute.type == WEIR_REAL) attribute.value.real = std::bit_cast<double>(row[2]);
    if (attribute.type == WEIR_BOOLEAN) attribute.value.boolean = row[2] != 0;
    row += 3;
  }
  return weir_publish(channel_of(publisher), attributes.data(), attributes.size(), text.part(layout.back()));
}
