import java.util.concurrent.CompletableFuture;
import weir.Client;
import weir.Delivery;
import weir.Event;
import weir.Publisher;
import weir.Session;

/** Subscribes, publishes a reading, and prints it as it arrives. Its arguments are brokers' addresses. */
public class Thermometer {
    public static void main(String[] servers) {
        CompletableFuture<Delivery> first = new CompletableFuture<>();
        try (Client client = Client.connect(servers)) {
            Session alarms = client.session("alarms").open(first::complete);
            alarms.ensure(1, "room = 'lab' AND celsius > 30").join();  // From here on nothing that matches is missed.

            Publisher sensor = client.publisher("thermometer").open();
            Event reading = Event.builder().set("room", "lab").set("celsius", 34.5).build();
            System.out.println("saved as " + sensor.publish(reading).join());

            System.out.println("got " + first.join().event().get("celsius"));
        }
    }
}
