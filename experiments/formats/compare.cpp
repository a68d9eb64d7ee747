// Writes and reads the hottest messages in four encodings. `run` builds it, and journal/formats.md has the figures.
//
//     compare CODEC CASE ROUNDS     prints the bytes and the processor time of one write and one read

#include <cstdio>
#include <ctime>
#include <map>
#include <protozero/basic_pbf_writer.hpp>
#include <protozero/pbf_reader.hpp>

#include "base/protobuf.h"
#include "hot.pb.h"
#include "positional.h"

using namespace weir;
using U32 = std::uint32_t;
using U64 = std::uint64_t;
#define NUMBERS(...) static constexpr int kFieldNumbers[] = {__VA_ARGS__}

struct At {
  NUMBERS(1);
  std::vector<U64> offset_vector;
};
struct Reached {
  NUMBERS(1);
  U32 session;
};
struct Put {
  NUMBERS(1, 2, 3);
  U32 session;
  std::int64_t id;
  Bytes selector;
};
struct Took {
  NUMBERS(1, 2, 3);
  U32 session;
  U64 through, answered;
};
struct Cost {
  NUMBERS(1, 2);
  U64 bytes, work;
};
struct Charged {
  NUMBERS(1, 2);
  U32 session;
  Cost cost;
};
struct Entries {
  NUMBERS(1, 2);
  U64 flow;
  Bytes changes;
};
struct Entry {
  NUMBERS(1, 2);
  U32 id;
  Bytes term;
};
struct TaggedEntries {
  NUMBERS(1, 2);
  U64 flow;
  std::vector<Entry> entries;
};
struct Append {
  NUMBERS(1, 2, 3, 4, 5, 6);
  U32 log;
  U64 id, previous, offset, saved;
  Bytes body;
};
struct Shortage {
  NUMBERS(1, 2, 3);
  U64 trim_soon, trim_now;
  U32 used_percent;
};
struct Progress {
  NUMBERS(1, 2, 3, 4, 5, 6, 7, 8, 9);
  U32 log;
  U64 id, head, flushed, round;
  bool complete, full;
  Shortage shortage;
  U32 intent;
};
struct Stamps {
  NUMBERS(1, 2);
  U64 sent_us, echo_us;
};
struct Disk {
  NUMBERS(1, 2);
  U32 state, latency_ms;
};
struct Heartbeat {
  NUMBERS(1, 2, 3, 4, 5);
  Stamps stamps;
  bool wanted, is_answer;
  U64 spare_bytes;
  Disk disk;
};

template <class T>
void keep(T& value) {
  asm volatile("" : : "r"(&value) : "memory");
}

// ---- The positional encoding ----

struct Positional {
  template <class T>
  static void write(Buffer& out, const T& message) {
    encode(out, message);
  }
  template <class T>
  static void read(Bytes bytes) {
    auto message = decoded<T>(bytes);
    keep(message);
  }
};

// ---- base/protobuf.h ----

struct Own {
  template <class T>
  static void write(Buffer& out, const T& message) {
    proto::encode(out, message);
  }
  template <class T>
  static void read(Bytes bytes) {
    T message{};
    bool ok = proto::decode(bytes, message);
    keep(message);
    keep(ok);
  }
};

// ---- protozero, straight from the structs and into a Buffer ----

template <>
struct protozero::buffer_customization<Buffer> {
  static std::size_t size(const Buffer* out) noexcept { return out->size(); }
  static void append(Buffer* out, const char* data, std::size_t count) { out->append({data, count}); }
  static void append_zeros(Buffer* out, std::size_t count) {
    std::memset(out->room(count), 0, count);
    out->commit(count);
  }
  static void resize(Buffer* out, std::size_t size) { out->shrink_to(size); }
  static void reserve_additional(Buffer* out, std::size_t size) { out->room(size); }
  static void erase_range(Buffer* out, std::size_t from, std::size_t to) {
    std::memmove(out->data() + from, out->data() + to, out->size() - to);
    out->shrink_to(out->size() - (to - from));
  }
  static char* at_pos(Buffer* out, std::size_t at) { return out->data() + at; }
  static void push_back(Buffer* out, char byte) { out->append_fixed(byte); }
};

struct Protozero {
  using Writer = protozero::basic_pbf_writer<Buffer>;
  template <class T>
  static void put(Writer& out, const T& message) {
    proto::detail::for_each_field(message, [&]<class F>(auto number, const F& field) {
      if constexpr (std::is_signed_v<F>) {
        if (field) out.add_sint64(number, field);
      } else if constexpr (proto::Number<F>) {
        if (field) out.add_uint64(number, field);
      } else if constexpr (proto::Text<F>) {
        if (!field.empty()) out.add_bytes(number, field.data(), field.size());
      } else if constexpr (proto::Message<F>) {
        Writer inner(out, number);
        put(inner, field);
      } else if constexpr (proto::Number<typename F::value_type>)
        out.add_packed_uint64(number, field.begin(), field.end());
      else
        for (const auto& element : field) {
          Writer inner(out, number);
          put(inner, element);
        }
    });
  }
  template <class T>
  static void get(protozero::pbf_reader in, T& message) {
    while (in.next()) {
      bool known = false;
      proto::detail::for_each_field(message, [&]<class F>(auto number, F& field) {
        using protozero::pbf_wire_type;
        constexpr auto type = proto::Number<F> ? pbf_wire_type::varint : pbf_wire_type::length_delimited;
        if (known || in.tag_and_type() != protozero::tag_and_type(int{number}, type)) return;
        known = true;
        if constexpr (std::is_signed_v<F>)
          field = in.get_sint64();
        else if constexpr (proto::Number<F>)
          field = in.get_uint64();
        else if constexpr (proto::Text<F>) {
          const auto view = in.get_view();
          field = {view.data(), view.size()};
        } else if constexpr (proto::Message<F>)
          get(in.get_message(), field);
        else if constexpr (proto::Number<typename F::value_type>) {
          const auto all = in.get_packed_uint64();
          field.assign(all.begin(), all.end());
        } else
          get(in.get_message(), field.emplace_back());
      });
      if (!known) in.skip();
    }
  }
  template <class T>
  static void write(Buffer& out, const T& message) {
    Writer writer(out);
    put(writer, message);
  }
  template <class T>
  static void read(Bytes bytes) {
    T message{};
    get({bytes.data(), bytes.size()}, message);
    keep(message);
  }
};

// ---- libprotobuf-lite. One object of each class is reused, which is its quickest way ----

void fill(generated::At& to, const At& m) {
  to.mutable_offset_vector()->Assign(m.offset_vector.begin(), m.offset_vector.end());
}
void fill(generated::Reached& to, const Reached& m) { to.set_session(m.session); }
void fill(generated::Put& to, const Put& m) {
  to.set_session(m.session);
  to.set_id(m.id);
  to.mutable_selector()->assign(m.selector);
}
void fill(generated::Took& to, const Took& m) {
  to.set_session(m.session);
  to.set_through(m.through);
  to.set_answered(m.answered);
}
void fill(generated::Charged& to, const Charged& m) {
  to.set_session(m.session);
  to.mutable_cost()->set_bytes(m.cost.bytes);
  to.mutable_cost()->set_work(m.cost.work);
}
void fill(generated::Entries& to, const Entries& m) {
  to.set_flow(m.flow);
  to.mutable_changes()->assign(m.changes);
}
void fill(generated::TaggedEntries& to, const TaggedEntries& m) {
  to.Clear();
  to.set_flow(m.flow);
  for (const Entry& entry : m.entries) {
    auto* added = to.add_entries();
    added->set_id(entry.id);
    added->mutable_term()->assign(entry.term);
  }
}
void fill(generated::Append& to, const Append& m) {
  to.set_log(m.log);
  to.set_id(m.id);
  to.set_previous(m.previous);
  to.set_offset(m.offset);
  to.set_saved(m.saved);
  to.mutable_body()->assign(m.body);
}
void fill(generated::Progress& to, const Progress& m) {
  to.set_log(m.log);
  to.set_id(m.id);
  to.set_head(m.head);
  to.set_flushed(m.flushed);
  to.set_round(m.round);
  to.set_complete(m.complete);
  to.set_full(m.full);
  to.set_intent(m.intent);
  if (m.shortage.used_percent) to.mutable_shortage()->set_used_percent(m.shortage.used_percent);
}
void fill(generated::Heartbeat& to, const Heartbeat& m) {
  to.mutable_stamps()->set_sent_us(m.stamps.sent_us);
  to.mutable_stamps()->set_echo_us(m.stamps.echo_us);
  to.set_wanted(m.wanted);
  to.set_is_answer(m.is_answer);
  to.set_spare_bytes(m.spare_bytes);
  to.mutable_disk()->set_latency_ms(m.disk.latency_ms);
}
#define TWIN(T)                                       \
  generated::T written_##T, read_##T;                 \
  auto& for_writing(const T*) { return written_##T; } \
  auto& for_reading(const T*) { return read_##T; }
TWIN(At)
TWIN(Reached)
TWIN(Put)
TWIN(Took)
TWIN(Charged)
TWIN(Entries)
TWIN(TaggedEntries)
TWIN(Append)
TWIN(Progress)
TWIN(Heartbeat)

struct Lite {
  template <class T>
  static void write(Buffer& out, const T& message) {
    auto& twin = for_writing(&message);
    fill(twin, message);
    const std::size_t size = twin.ByteSizeLong();
    twin.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(out.room(size)));
    out.commit(size);
  }
  template <class T>
  static void read(Bytes bytes) {
    auto& twin = for_reading(static_cast<T*>(nullptr));
    twin.ParseFromArray(bytes.data(), bytes.size());
    keep(twin);
  }
};

template <class Codec, class T>
[[gnu::noinline]] std::size_t round_trip(Buffer& out, T& message) {
  out.clear();
  keep(message);
  Codec::write(out, message);
  keep(out);
  Codec::template read<T>(out.view());
  return out.size();
}

template <class Codec, class... T>
void measure(long rounds, T... messages) {
  Buffer out;
  std::size_t bytes = 0;
  const std::clock_t began = std::clock();
  for (long round = 0; round < rounds; ++round) bytes = (round_trip<Codec>(out, messages) + ...);
  std::printf("%zu %.1f\n", bytes, 1e9 * (std::clock() - began) / CLOCKS_PER_SEC / rounds);
}

template <class Codec>
void run(Bytes name, long rounds) {
  const U64 offset = (U64{3} << 40) + 1'234'567, id = 0x9e3779b97f4a7c15;
  const std::string selector = "symbol IN ('AAB', 'XYZ') AND price BETWEEN 101.25 AND 103.5", body(16 << 10, 'x'),
                    term(48, 't');
  if (name == "change")
    measure<Codec>(rounds, Reached{300}, Put{300, 70'000, selector}, Took{300, 5000, 4990},
                   Charged{300, {90'000, 4000}});
  if (name == "offsets") measure<Codec>(rounds, At{std::vector<U64>(9, offset)});
  if (name == "entries") measure<Codec>(rounds, Entries{77, Bytes(body).substr(0, 40 * 51)});
  if (name == "tagged_entries") measure<Codec>(rounds, TaggedEntries{77, std::vector<Entry>(40, {70'000, term})});
  if (name == "append")
    measure<Codec>(rounds, Append{17, id, offset, offset + 1, offset - 2, Bytes(body).substr(0, 400)});
  if (name == "append_16k") measure<Codec>(rounds, Append{2, id, offset, offset + 1, offset - 2, body});
  if (name == "progress") measure<Codec>(rounds, Progress{17, id, offset, offset - 1, 9000, true, false, {}, 0});
  if (name == "heartbeat")
    measure<Codec>(rounds, Heartbeat{{3'600'000'000, 3'599'999'000}, true, false, U64{50} << 30, {0, 2}});
}

int main(int, char** arguments) {
  const std::map<Bytes, void (*)(Bytes, long)> codecs{
      {"positional", run<Positional>}, {"lite", run<Lite>}, {"protozero", run<Protozero>}, {"own", run<Own>}};
  codecs.at(arguments[1])(arguments[2], std::atol(arguments[3]));
}
