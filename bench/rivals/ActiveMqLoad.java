// Plays a Tidewater trace's events to its standing subscriptions through ActiveMQ, with the JMS client.
//   java ActiveMqLoad.java TRACE DELIVERIES one-topic|by-symbol
// Prints when the clock started, and writes a line for each delivery: subscriber, subscription, event, delay in µs.

import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import javax.jms.*;
import org.apache.activemq.ActiveMQConnectionFactory;

public class ActiveMqLoad {
  static final ConnectionFactory BROKER = new ActiveMQConnectionFactory(
      "tcp://127.0.0.1:14616?jms.useAsyncSend=true&jms.watchTopicAdvisories=false&jms.alwaysSessionAsync=false");
  static final String SET = "symbol IN (", SET_END = ") AND ";

  record Publisher(Session session, MessageProducer producer) {}

  static final java.util.Queue<String> deliveries = new ConcurrentLinkedQueue<>();
  static final Map<String, Publisher> publishers = new HashMap<>();
  static List<String[]> events;
  static boolean bySymbol;
  static volatile long startNanos;

  static List<String[]> read(Path file) throws Exception {
    return Files.lines(file).skip(1).map(line -> line.split("\t")).toList();
  }

  static Session connect() throws JMSException {
    Connection connection = BROKER.createConnection();
    connection.start();
    return connection.createSession(false, Session.DUPS_OK_ACKNOWLEDGE);
  }

  static void subscribe(Session session, String[] change) throws JMSException {
    String topic = bySymbol ? "*" : "trades", selector = change[4];
    if (bySymbol && selector.startsWith(SET)) {
      topic = selector.substring(SET.length(), selector.indexOf(SET_END)).replace("'", "");
      selector = selector.substring(selector.indexOf(SET_END) + SET_END.length());
    }
    session.createConsumer(session.createTopic(topic), selector).setMessageListener(message -> {
      try {
        int event = message.getIntProperty("number");
        long late = (System.nanoTime() - startNanos) / 1000 - Long.parseLong(events.get(event)[0]);
        deliveries.add(change[1] + " " + change[2] + " " + event + " " + late);
      } catch (JMSException error) {
        throw new RuntimeException(error);
      }
    });
  }

  static Session subscribeAll(List<String[]> changes) throws JMSException {
    Session session = connect();
    for (String[] change : changes) subscribe(session, change);
    return session;
  }

  static void publish(int number, String[] event) throws JMSException {
    Publisher publisher = publishers.get(event[1]);
    BytesMessage message = publisher.session.createBytesMessage();
    message.setIntProperty("number", number);
    message.setStringProperty("symbol", event[2]);
    message.setDoubleProperty("price", Double.parseDouble(event[3]));
    message.setLongProperty("volume", Long.parseLong(event[4]));
    message.setStringProperty("venue", event[5]);
    message.writeBytes(new byte[Integer.parseInt(event[6])]);
    publisher.producer.send(publisher.session.createTopic(bySymbol ? event[2] : "trades"), message,
                            DeliveryMode.NON_PERSISTENT, Message.DEFAULT_PRIORITY, 0);
  }

  /** Returns the Unix time of the start, once nothing has arrived for a second. */
  static double play() throws Exception {
    deliveries.clear();
    startNanos = System.nanoTime();
    double started = System.currentTimeMillis() / 1e3;
    for (int number = 0; number < events.size(); ++number) {
      long due = startNanos + 1000 * Long.parseLong(events.get(number)[0]);
      while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
      publish(number, events.get(number));
    }
    // A request that needs an answer waits behind all that the connection has published.
    for (Publisher publisher : publishers.values()) publisher.session.createTemporaryQueue().delete();
    for (int seen = -1; seen != (seen = deliveries.size());) Thread.sleep(1000);
    return started;
  }

  public static void main(String[] arguments) throws Exception {
    events = read(Path.of(arguments[0], "events.tsv"));
    bySymbol = arguments[2].equals("by-symbol");
    var standing = read(Path.of(arguments[0], "changes.tsv")).stream().filter(change -> change[0].equals("-1"));
    var subscribers = standing.collect(Collectors.groupingBy(change -> change[1])).values();
    ExecutorService pool = Executors.newFixedThreadPool(16);
    for (Future<?> done : subscribers.stream().map(changes -> pool.submit(() -> subscribeAll(changes))).toList())
      done.get();
    for (String[] event : events) {
      if (publishers.containsKey(event[1])) continue;
      Session session = connect();
      publishers.put(event[1], new Publisher(session, session.createProducer(null)));
    }
    play();  // A rehearsal, so that the broker's code is compiled and its topics exist.
    Path file = Files.createFile(Path.of(arguments[1]));
    System.out.println(play());
    Files.write(file, deliveries);
    System.exit(0);
  }
}
