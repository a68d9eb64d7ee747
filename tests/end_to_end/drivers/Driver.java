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

    public static void main(String[] words) throws Exception {
        String name = words[1];
        int number = Integer.parseInt(words[2]);
        try (Client client = Client.connect()) {
            switch (words[0]) {
                case "raise" -> client.publisher(name).sequence("n").resumeAfter(number).open().close();
                case "resume" -> client.session(name).mode(Session.Mode.RESUME).open(delivery -> {}).flush();
                case "take" -> take(client, name, number, event -> System.out.println(event.get("n")));
                case "relay" -> {
                    Publisher publisher = client.publisher(name).open();
                    take(client, name, number, event -> publisher.publish(copyOf(event)));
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
