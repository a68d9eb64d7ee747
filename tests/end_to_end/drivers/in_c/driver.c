// The steps of client_rules.py, through weir/c.h.

#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <weir/c.h>

static weir_client* client;
static weir_channel* relay;
static sem_t has_taken, has_ended;
static int64_t number;
static bool shows, enriches;
static const char kLetters[] = "sidb";

static weir_bytes text(const char* string) { return (weir_bytes){string, strlen(string)}; }

static void publish(weir_channel* publisher, const weir_attribute* attributes, size_t count, weir_bytes payload) {
  if (weir_publish(publisher, attributes, count, payload) != WEIR_QUEUED) puts("not_queued");
}

static void on_ended(void* data, weir_outcome outcome) {
  if (strncmp(outcome.code.data, "closed", outcome.code.size) != 0) printf("%.*s\n", (int)outcome.code.size, outcome.code.data);
  sem_post(&has_ended);
}

static void on_checkpoint(void* data, uint64_t checkpoint) {}

static void show_word(char letter, weir_bytes bytes) {
  printf(" %c", letter);
  for (size_t at = 0; at < bytes.size; ++at) printf("%02x", (unsigned char)bytes.data[at]);
}

static void show(const weir_attribute* attributes, size_t count, weir_bytes payload) {
  show_word('s', payload);
  for (const weir_attribute* at = attributes; at < attributes + count; ++at) {
    const int64_t bits = at->type == WEIR_BOOLEAN ? at->value.boolean : at->value.integer;
    show_word('s', at->name);
    show_word(kLetters[at->type], at->type == WEIR_STRING ? at->value.string : (weir_bytes){(const char*)&bits, sizeof bits});
  }
  puts("");
}

// The bytes take the place of the word.
static weir_bytes decode(char* word) {
  const size_t size = strlen(word) / 2;
  for (size_t at = 0; at < size; ++at) sscanf(word + 1 + 2 * at, "%2hhx", (unsigned char*)word + at);
  return (weir_bytes){word, size};
}

static void send_line(weir_channel* publisher, char* line) {
  weir_attribute attributes[WEIR_MAX_ATTRIBUTES], *next = attributes;
  const weir_bytes payload = decode(strtok(line, " \n"));
  for (char* name; (name = strtok(NULL, " \n")); ++next) {
    char* word = strtok(NULL, " \n");
    next->name = decode(name);
    next->type = strchr(kLetters, word[0]) - kLetters;
    next->value.string = decode(word);
    if (next->type != WEIR_STRING) memcpy(&next->value, word, sizeof(int64_t));
  }
  publish(publisher, attributes, next - attributes, payload);
}

static void on_event(void* data, const weir_delivery* delivery) {
  if (number == 0) return;
  weir_attribute attributes[WEIR_MAX_ATTRIBUTES];
  weir_bytes payload;
  const size_t count = weir_read_event(delivery->event, attributes, WEIR_MAX_ATTRIBUTES, &payload);
  static const char kPadding[16000];
  if (enriches) {
    attributes[0].name = text("copy");
    payload = (weir_bytes){kPadding, sizeof kPadding};
  }
  if (relay)
    publish(relay, attributes, count, payload);
  else if (shows)
    show(attributes, count, payload);
  else
    printf("%ld\n", attributes[0].value.integer);
  weir_confirm(client, weir_checkpoint(client));
  if (--number == 0) sem_post(&has_taken);
}

static void finish(weir_channel* channel) {
  weir_channel_close(channel);
  sem_wait(&has_ended);
}

static void greet(void) {
  weir_channel* publisher = weir_publisher_new(weir_client_new(&(weir_client_options){0}), &(weir_channel_options){.on_ended = on_ended});
  const weir_attribute state = {text("state"), WEIR_STRING, {.string = text(strdup("the feed handler is here for a moment"))}};
  publish(publisher, &state, 1, text(""));
  finish(publisher);
}

static void exit_at_event(void* data, const weir_delivery* delivery) { exit(0); }

static void* free_client(void* data) {
  weir_client_free(client);
  return NULL;
}

static void free_client_on_another_thread(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, free_client, NULL);
  pthread_join(thread, NULL);
}

int main(int count, char** words) {
  const char* step = words[1];
  number = atol(words[3]);
  sem_init(&has_taken, 0, 0);
  sem_init(&has_ended, 0, 0);
  shows = !strcmp(step, "show");
  enriches = !strcmp(step, "enrich");
  const bool accepts = !strcmp(step, "accept");
  const bool relays = enriches || !strcmp(step, "relay"), takes = shows || relays || accepts || !strcmp(step, "take");
  client = weir_client_new(&(weir_client_options){.on_checkpoint = takes ? on_checkpoint : NULL});
  weir_channel_options options = {.name = text(words[2]), .mode = WEIR_RESUME, .on_event = on_event, .on_ended = on_ended};
  if (!strcmp(step, "raise")) {
    options.sequence = text("n");
    options.resume_after = &number;
    finish(weir_publisher_new(client, &options));
  } else if (!strcmp(step, "resume")) {
    finish(weir_session_new(client, &options));
  } else if (!strcmp(step, "send")) {
    weir_channel* publisher = weir_publisher_new(client, &options);
    for (char line[1 << 16]; fgets(line, sizeof line, stdin);) send_line(publisher, line);
    finish(publisher);
  } else if (takes) {
    if (relays) relay = weir_publisher_new(client, &options);
    options.gap_filters = options.accept_gap = accepts;
    weir_channel* session = weir_session_new(client, &options);
    if (accepts && weir_change(session, WEIR_SUBSCRIBE, 7, text("n < 0")) != WEIR_QUEUED) return 1;
    sem_wait(&has_taken);
    weir_stop(session);
    sem_wait(&has_ended);
    if (relay) finish(relay);
  } else if (!strcmp(step, "exit")) {
    atexit(free_client_on_another_thread);
    options.on_event = exit_at_event;
    weir_session_new(client, &options);
    sem_wait(&has_taken);
  } else if (!strcmp(step, "abandon")) {
    weir_channel* session = weir_session_new(client, &options);
    weir_subscriptions(session, (weir_context){0}, NULL);
    getchar();
    weir_channel_abandon(session);
    getchar();
  } else {
    atexit(greet);
    greet();
  }
}
