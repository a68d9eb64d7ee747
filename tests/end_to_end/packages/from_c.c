// Publishes one event through weir/c.h, compiled as C, and exits 0 if it was saved.

#include <semaphore.h>
#include <weir/c.h>

static sem_t answered;
static bool is_saved;

static void on_answer(void* data, weir_outcome outcome, weir_bytes publisher, uint64_t number) {
  is_saved = outcome.code.size == 0;
  sem_post(&answered);
}

int main(void) {
  sem_init(&answered, 0, 0);
  weir_client* client = weir_client_new(&(weir_client_options){0});
  weir_channel* publisher = weir_publisher_new(client, &(weir_channel_options){.on_answer = on_answer});
  const weir_attribute from = {{"via", 3}, WEIR_STRING, {.string = {"C", 1}}};
  if (weir_publish(publisher, &from, 1, (weir_bytes){0}) != WEIR_QUEUED) return 1;
  sem_wait(&answered);
  weir_channel_free(publisher);
  weir_client_free(client);
  return !is_saved;
}
