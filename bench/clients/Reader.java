import java.util.concurrent.CountDownLatch;
import weir.Client;

/** Usage: Reader SESSION COUNT. Reads a session's backlog, and one attribute of each event. Prints the rate. */
public class Reader {
    static long taken, first;
    static double sum;

    public static void main(String[] arguments) throws InterruptedException {
        long count = Long.parseLong(arguments[1]);
        CountDownLatch done = new CountDownLatch(1);
        try (Client client = Client.connect()) {
            client.session(arguments[0]).open(delivery -> {
                if (taken++ == 0) first = System.nanoTime();
                sum += (Double) delivery.event().get("price");
                if (taken == count) done.countDown();
            });
            done.await();
            System.out.println(Math.round(count * 1e9 / (System.nanoTime() - first)));
        }
    }
}
