import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import weir.Client;
import weir.Event;
import weir.Publisher;
import weir.Session;
import weir.WeirException;

/** The steps of client_rules.py, through the jar. */
public class Driver {
    /** A session that is closing still gives its handler what is on its way. */
    static void take(Client client, String name, int count, Consumer<Event> handler) throws InterruptedException {
        CountDownLatch taken = new CountDownLatch(count);
        try (Session session = client.session(name).open(delivery -> {
            if (delivery.id().publisher().equals(name)) return;
            handler.accept(delivery.event());
            taken.countDown();
        })) {
            taken.await();
        }
    }

    static Event copyOf(Event event) {
        Event.Builder copy = Event.builder().payload(event.payload());
        event.attributes().forEach((name, value) -> {
            if (value instanceof String text) copy.set(name, text);
            if (value instanceof Long integer) copy.set(name, integer);
            if (value instanceof Double real) copy.set(name, real);
            if (value instanceof Boolean flag) copy.set(name, flag);
        });
        return event.getBytes("raw") == null ? copy.build() : event;
    }

    static byte[] bytesOf(String word) {
        return HexFormat.of().parseHex(word.substring(1));
    }

    static long bitsOf(String word) {
        return Long.reverseBytes(HexFormat.fromHexDigitsToLong(word.substring(1)));
    }

    static Event eventOf(String line) {
        String[] words = line.split(" ");
        Event.Builder event = Event.builder().payload(bytesOf(words[0]));
        for (int at = 1; at < words.length; at += 2) {
            String name = new String(bytesOf(words[at]), UTF_8), word = words[at + 1];
            switch (word.charAt(0)) {
                case 's' -> event.set(name, new String(bytesOf(word), UTF_8));
                case 'i' -> event.set(name, bitsOf(word));
                case 'd' -> event.set(name, Double.longBitsToDouble(bitsOf(word)));
                default -> event.set(name, bitsOf(word) != 0);
            }
        }
        return event.build();
    }

    /** The exact bytes are used only if the text says that it may have lost some. */
    static String wordOf(String text, byte[] exact) {
        return " s" + HexFormat.of().formatHex(text.contains("\ufffd") ? exact : text.getBytes(UTF_8));
    }

    static String wordOf(char letter, long bits) {
        return " " + letter + HexFormat.of().toHexDigits(Long.reverseBytes(bits));
    }

    static void show(Event event) {
        StringBuilder line = new StringBuilder("s" + HexFormat.of().formatHex(event.payload()));
        for (String name : event.attributes().keySet()) {
            Object value = event.get(name);
            line.append(wordOf(name, event.nameBytes(name)));
            if (value instanceof String text) line.append(wordOf(text, event.getBytes(name)));
            if (value instanceof Long integer) line.append(wordOf('i', integer));
            if (value instanceof Double real) line.append(wordOf('d', Double.doubleToRawLongBits(real)));
            if (value instanceof Boolean flag) line.append(wordOf('b', flag ? 1 : 0));
        }
        System.out.println(line);
    }

    public static void main(String[] words) throws Exception {
        String name = words[1];
        int number = Integer.parseInt(words[2]);
        try (Client client = Client.connect()) {
            switch (words[0]) {
                case "raise" -> client.publisher(name).sequence("n").resumeAfter(number).open().close();
                case "resume" -> client.session(name).mode(Session.Mode.RESUME).open(delivery -> {}).flush();
                case "accept" -> {
                    CountDownLatch taken = new CountDownLatch(number);
                    try (Session session = client.session(name).acceptGap(1).open(delivery -> {
                        System.out.println(delivery.event().get("n"));
                        taken.countDown();
                    })) {
                        session.subscribe(7, "n < 0");
                        taken.await();
                    }
                }
                case "take" -> take(client, name, number, event -> System.out.println(event.get("n")));
                case "send" -> {
                    try (Publisher publisher = client.publisher("from-java").open()) {
                        new String(System.in.readAllBytes(), UTF_8).lines().forEach(line -> publisher.publish(eventOf(line)));
                    }
                }
                case "flush" -> {
                    Publisher publisher = client.publisher(name).open();
                    publisher.publish(eventOf("s"));
                    publisher.flush();
                }
                case "show" -> take(client, name, number, Driver::show);
                case "relay" -> {
                    Publisher publisher = client.publisher(name).open();
                    take(client, name, number, event -> publisher.publish(copyOf(event)));
                }
                case "enrich" -> {
                    Publisher publisher = client.publisher(name).open();
                    byte[] payload = new byte[16_000];
                    take(client, name, number,
                         event -> publisher.publish(Event.builder().set("copy", (Long) event.get("n")).payload(payload).build()));
                }
                case "exit" -> {
                    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
                    take(client, name, 1, event -> System.exit(0));
                }
                default -> {
                    Session session = client.session(name).open(delivery -> {});
                    session.subscriptions();
                    System.in.read();
                    session.abandon();
                    System.in.read();
                }
            }
        } catch (WeirException failure) {
            System.out.println(failure.code());
        }
    }
}
