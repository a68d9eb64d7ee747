// The steps of client_rules.py, through weir/c.h.

#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <weir/c.h>

static weir_client* client;
static weir_channel* relay;
static sem_t has_taken, has_ended;
static int64_t number;

static weir_bytes text(const char* string) { return (weir_bytes){string, strlen(string)}; }

static void on_ended(void* data, weir_outcome outcome) {
  if (strncmp(outcome.code.data, "closed", outcome.code.size) != 0) printf("%.*s\n", (int)outcome.code.size, outcome.code.data);
  sem_post(&has_ended);
}

static void on_checkpoint(void* data, uint64_t checkpoint) {}

static void on_event(void* data, const weir_delivery* delivery) {
  if (number == 0) return;
  weir_attribute attributes[WEIR_MAX_ATTRIBUTES];
  weir_bytes payload;
  const size_t count = weir_read_event(delivery->event, attributes, WEIR_MAX_ATTRIBUTES, &payload);
  if (relay)
    weir_publish(relay, attributes, count, payload);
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
  weir_publish(publisher, &state, 1, text(""));
  finish(publisher);
}

int main(int count, char** words) {
  const char* step = words[1];
  number = atol(words[3]);
  sem_init(&has_taken, 0, 0);
  sem_init(&has_ended, 0, 0);
  const bool takes = !strcmp(step, "take") || !strcmp(step, "relay");
  client = weir_client_new(&(weir_client_options){.on_checkpoint = takes ? on_checkpoint : NULL});
  weir_channel_options options = {.name = text(words[2]), .mode = WEIR_RESUME, .on_event = on_event, .on_ended = on_ended};
  if (!strcmp(step, "raise")) {
    options.sequence = text("n");
    options.resume_after = &number;
    finish(weir_publisher_new(client, &options));
  } else if (!strcmp(step, "resume")) {
    finish(weir_session_new(client, &options));
  } else if (takes) {
    if (!strcmp(step, "relay")) relay = weir_publisher_new(client, &options);
    weir_channel* session = weir_session_new(client, &options);
    sem_wait(&has_taken);
    weir_stop(session);
    sem_wait(&has_ended);
    if (relay) finish(relay);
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
