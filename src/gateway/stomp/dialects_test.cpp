#include "gateway/stomp/dialects.h"

#include <gtest/gtest.h>

namespace weir::stomp {
namespace {

TEST(Dialects, ASubscribeThatAsksForWhatWeirLacksIsRefused) {
  for (const Header& header : std::vector<Header>{{"activemq.noLocal", "True"},
                                                  {"no-local", "true"},
                                                  {"activemq.exclusive", "1"},
                                                  {"activemq.retroactive", "TRUE"},
                                                  {"browser", "true"},
                                                  {"from-seq", "0"},
                                                  {"x-stream-offset", "first"},
                                                  {"x-stream-filter", "a"},
                                                  {"Selector", "a = 1"},
                                                  {"activemq.selector", "FALSE"},
                                                  {"filter", "a = 1"},
                                                  {"x-queue-name", "q"},
                                                  {"routing_key", "a.*"},
                                                  {"Ack", "client"},
                                                  {"Open", "resume"},
                                                  {"Persistent", "true"},
                                                  {"auto_delete", "false"},
                                                  {"subscription-type", "ANYCAST"},
                                                  {"x-message-ttl", "0"},
                                                  {"x-dead-letter-exchange", "x"},
                                                  {"activemq.subscriptionname", "n"},
                                                  {"activemq.subscriptionName", ""},
                                                  {"x-single-active-consumer", "true"},
                                                  {"x-overflow", "drop-head"},
                                                  {"Snapshot", "true"},
                                                  {"From", "5"},
                                                  {"accept_gap", "true"},
                                                  {"durable", "yes"}})
    EXPECT_EQ(check_subscribe_headers({"SUBSCRIBE", {header}}).code, Code::invalid_request) << header.name;
}

TEST(Dialects, ASubscribeMayTuneABrokerOrAskForWhatItGetsAnyway) {
  for (const Header& header : std::vector<Header>{{"activemq.prefetchSize", "1"},
                                                  {"activemq.dispatchAsync", "true"},
                                                  {"prefetch-count", "10"},
                                                  {"consumer-window-size", "0"},
                                                  {"activemq.noLocal", "false"},
                                                  {"browser", "False"},
                                                  {"x-stream-offset", "next"},
                                                  {"subscription-type", "MULTICAST"},
                                                  {"durable", "false"},
                                                  {"auto-delete", "true"},
                                                  {"auto_delete", "True"},
                                                  {"Ack", "auto"},
                                                  {"ack", "client"},
                                                  {"selector", ""},
                                                  {"content-type", "text/plain"},
                                                  {"content-length", "0"},
                                                  {"Authorization", "x"}})
    EXPECT_EQ(check_subscribe_headers({"SUBSCRIBE", {header}}).code, Code::ok) << header.name;
}

TEST(Dialects, AnEmptyNameDoesNotHideAnother) {
  EXPECT_EQ(subscription_name({"SUBSCRIBE", {{"activemq.subscriptionName", ""}, {"durable-subscription-name", "n"}}}),
            "n");
}

TEST(Dialects, ASendIsRefusedOnlyForHeadersThatCannotBeThePublishersOwn) {
  for (const Header& header : std::vector<Header>{{"AMQ_SCHEDULED_TIME", "9"},
                                                  {"_AMQ_SCHED_DELIVERY", "9"},
                                                  {"x-delay", "9"},
                                                  {"retain", "set"},
                                                  {"destination-type", "ANYCAST"},
                                                  {"reply-to", "/temp-queue/a"}})
    EXPECT_EQ(check_send_headers({"SEND", {header}}).code, Code::invalid_request) << header.name;
  for (const char* name : {"expires", "expiration", "priority", "persistent", "delay", "retain", "filter", "reply-to"})
    EXPECT_EQ(check_send_headers({"SEND", {{name, "9"}}}).code, Code::ok) << name;
}

TEST(Dialects, ADestinationMustBeOneTopic) {
  for (const Bytes destination :
       {"/exchange/amq.topic/a", "/amq/queue/a", "/dsub/a", "jms.queue.a", "queue://a", "a::b", "/temp-topic/a",
        "temp-topic://a", "/topic/a?consumer.retroactive=true", "/topic/ActiveMQ.Advisory.Connection"})
    EXPECT_EQ(check_destination(destination).code, Code::invalid_request) << destination;
  for (const Bytes destination : {"a", "/topic/EUR/USD", "/topic/why?", "/topic/EUR=", "/topic/NYSE:A", "jms.topic.a"})
    EXPECT_EQ(check_destination(destination).code, Code::ok) << destination;
}

TEST(Dialects, AnOptionThatNoListHasIsRefused) {
  for (const Header& header : std::vector<Header>{{"x-consumer-timeout", "1000"},
                                                  {"selctor", "a = 1"},
                                                  {"auto-ack", "false"},
                                                  {"group", "workers"},
                                                  {"author", "me"},
                                                  {"Replace", "true"}})
    EXPECT_EQ(check_subscribe_headers({"SUBSCRIBE", {header}}).code, Code::invalid_request) << header.name;
  for (const char* name : {"X-Auth-Token", "traceparent", "x-request-id", "client-id", "login", "exclusive"})
    EXPECT_EQ(check_subscribe_headers({"SUBSCRIBE", {{name, "true"}}}).code, Code::ok) << name;
}

TEST(Dialects, ASlipInAnOptionOfAnyFrameIsRefused) {
  for (const Header& header : std::vector<Header>{
           {"Key", "symbol"}, {"SEQUENCE", "n"}, {"clientId", "me"}, {"snapshot", "true"}, {"standby", "true"}})
    EXPECT_EQ(check_connect_headers({"CONNECT", {header}}).code, Code::invalid_request) << header.name;
  EXPECT_EQ(check_connect_headers(
                {"CONNECT", {{"client-id", "me"}, {"clientId", "me"}, {"api-key", "k"}, {"standby", "false"}}})
                .code,
            Code::ok);
  for (const Header& header :
       std::vector<Header>{{"durable", "1"}, {"Durable", "true"}, {"activemq.subscriptionname", "n"}})
    EXPECT_EQ(check_unsubscribe_headers({"UNSUBSCRIBE", {header}}).code, Code::invalid_request) << header.name;
  EXPECT_EQ(check_unsubscribe_headers({"UNSUBSCRIBE", {{"durable", "True"}, {"selector", "a = 1"}}}).code, Code::ok);
  EXPECT_EQ(check_subscribe_headers({"SUBSCRIBE", {{"replace", "1"}}}).code, Code::invalid_request);
}

}  // namespace
}  // namespace weir::stomp
