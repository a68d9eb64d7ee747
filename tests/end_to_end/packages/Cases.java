import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import weir.Client;
import weir.Delivery;
import weir.Event;
import weir.EventId;
import weir.Publisher;
import weir.Session;
import weir.Status;
import weir.WeirException;

/** Runs the case that its first argument names, against the cluster that the environment names. See packages_test.py. */
public class Cases {
    static final BlockingQueue<Delivery> got = new LinkedBlockingQueue<>();

    public static void main(String[] arguments) throws Exception {
        try (Client client = Client.connect()) {
            Cases.class.getDeclaredMethod(arguments[0], Client.class).invoke(null, client);
        }
    }

    static void same(Object actual, Object expected) {
        if (!Objects.equals(actual, expected)) throw new AssertionError(actual + " is not " + expected);
    }

    static Throwable thrownBy(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException thrown) {
            return thrown instanceof CompletionException ? thrown.getCause() : thrown;
        }
        throw new AssertionError("nothing was thrown");
    }

    static String codeOf(Runnable action) {
        WeirException thrown = (WeirException) thrownBy(action);
        return thrown.getClass().getSimpleName() + " " + thrown.code();
    }

    static Event numbered(long n) {
        return Event.builder().set("n", n).build();
    }

    static long next() throws InterruptedException {
        return (Long) got.take().event().get("n");
    }

    /** If a broker is slow to greet a client, the first status says that there is no connection yet. */
    static Consumer<Status> onceConnected(CompletableFuture<Status> first) {
        return status -> { if (status.connected()) first.complete(status); };
    }

    static void values(Client client) throws Exception {
        String text = "it's \0 \u00e9 \ud83d\udcc8 and long";
        Session session = client.session("").open(got::add);
        session.subscribe(-7, "text = " + Session.quote("it's") + " OR least < 0");
        session.subscribe(1L << 40, "flag").join();
        Event sent = Event.builder().set("text", text).set("empty", "").set("absent", null).set("least", Long.MIN_VALUE)
            .set("real", 0.1).set("flag", true).payload(new byte[] {0, -1}).build();
        Publisher publisher = client.publisher("").open();
        EventId id = publisher.publish(sent).join();
        Delivery delivery = got.take();
        same(delivery.id(), id);
        same(delivery.subscriptions().stream().sorted().toList(), List.of(-7L, 1L << 40));
        same(delivery.event().attributes(), Map.of("text", text, "empty", "", "least", Long.MIN_VALUE, "real", 0.1, "flag", true));
        same(delivery.event().get("absent"), null);
        publisher.publish(delivery.event());
        same(got.take().event(), sent);
        List<?> list = Arrays.asList(text + "\"\\\n", -1L, 1e30, Double.NEGATIVE_INFINITY, false, null, List.of(), Map.of("k", List.of(2.0)));
        session.subscribe(2, "-1 IN list AND list[7].k[0] = 2").join();
        publisher.publish(Event.builder().setList("list", list).build());
        same(got.take().event().get("list"), list);
        same(thrownBy(() -> Event.builder().setList("list", List.of(Duration.ZERO))).getClass(), IllegalArgumentException.class);
        same(Event.builder().set("side", 'B').set("price", 101.1f).set("whole", 0x1p40f).set("size", 5).build().attributes(),
             Map.of("side", "B", "price", 101.1, "whole", 0x1p40, "size", 5L));
        same(thrownBy(() -> Event.builder().set("half", "\ud83d")).getClass(), IllegalArgumentException.class);
    }

    static void erasingAfterClosingFails(Client client) {
        Session session = client.session("closed-first").open(got::add);
        session.close();
        same(codeOf(() -> session.erase().join()), "Ended closed");
    }

    static void handlersPublishWhileTheClientCloses(Client client) throws Exception {
        Publisher publisher = client.publisher("").open();
        try (Session first = client.session("republishing").open(got::add)) {
            first.subscribe(1, "n >= 0");
        }
        for (int n = 0; n < 100; n++) publisher.publish(numbered(n));
        publisher.flush();
        Session session = client.session("republishing").open(delivery -> publisher.publish(numbered(-1)));
        session.unsubscribe(1);  // Its answer comes after every event that is owed.
        client.close();
    }

    static void refusals(Client client) {
        Publisher publisher = client.publisher("picky").advertisement("n > 0").open();
        CompletableFuture<EventId> refused = publisher.publish(numbered(0)), saved = publisher.publish(numbered(1));
        same(codeOf(publisher::flush), "Refused outside_advertisement");
        same(codeOf(refused::join), "Refused outside_advertisement");
        same(saved.isDone() && !saved.isCompletedExceptionally(), true);
        publisher.publish(Event.builder().set("n", Double.NaN).build());
        same(codeOf(publisher::close), "Refused invalid_event");
        same(codeOf(() -> publisher.publish(numbered(2))), "Ended closed");

        Session session = client.session("wrong").open(got::add);
        same(codeOf(session.subscribe(1, "n >")::join), "Refused invalid_filter");
        same(codeOf(session::flush), "Refused invalid_filter");
        same(codeOf(client.session("wrong").mode(Session.Mode.CREATE).open(got::add)::close), "Ended session_exists");
        client.deleteSession("wrong", Duration.ofDays(1));
        same(codeOf(session.ended()::join), "Ended session_deleted");
        same(codeOf(session::close), "Ended session_deleted");
        same(codeOf(client.session("wrong").mode(Session.Mode.RESUME).open(got::add)::close), "Ended no_such_session");
    }

    static void handlerThatThrows(Client client) throws Exception {
        Session failing = client.session("fragile").open(delivery -> {
            if (delivery.event().get("n").equals(2L)) throw new ArithmeticException();
        });
        failing.subscribe(1, "n > 0").join();
        Session other = client.session("").open(delivery -> {});
        Publisher publisher = client.publisher("").open();
        for (int n = 1; n <= 3; ++n) publisher.publish(numbered(n));
        same(thrownBy(failing.ended()::join).getCause().getClass(), ArithmeticException.class);
        other.subscribe(1, "n > 0").join();  // This has the client confirm all that it may.

        CompletableFuture<Status> status = new CompletableFuture<>();
        client.session("fragile").onStatus(onceConnected(status)).open(got::add);
        long first = next();
        same(first == 1 ? next() : first, 2L);
        same(next(), 3L);
        same(status.join().resumed(), true);
        same(thrownBy(client::close).getCause().getClass(), ArithmeticException.class);
    }

    static void cleanCloseRepeatsNothing(Client client) throws Exception {
        Publisher publisher = client.publisher("").open();
        for (int n = 1; n <= 3; ++n) {
            try (Session session = client.session("tidy").open(got::add)) {
                session.caughtUp().join();
                same(session.subscriptions().join().toString(), n == 1 ? "{}" : "{1=n > 0}");
                session.ensure(1, "n > 0").join();
                publisher.publish(numbered(n));
                same(next(), (long) n);
            }
        }
    }

    static void unconfirmedEventsComeAgain(Client client) throws Exception {
        try (Session session = client.session("queued").open(got::add)) {
            session.subscribe(1, "n > 0");
        }
        client.publisher("").open().publish(numbered(1)).join();
        try (Client careful = Client.builder().onCheckpoint(checkpoint -> { if (got.isEmpty()) checkpoint.confirm(); }).connect()) {
            CompletableFuture<Void> came = new CompletableFuture<>();
            Session session = careful.session("queued").open(delivery -> { got.add(delivery); came.complete(null); });
            came.join();
            session.abandon();
        }
        client.session("queued").open(got::add);
        same(List.of(next(), next()), List.of(1L, 1L));
    }

    static void callbacksChangeFiltersButCannotWait(Client client) throws Exception {
        CompletableFuture<Throwable> waiting = new CompletableFuture<>();
        Session session = client.session("").open(delivery -> {
            waiting.complete(thrownBy(delivery.session().modify(1, "n > 5")::join));
            got.add(delivery);
        });
        session.subscribe(1, "n > 0").join();
        Publisher publisher = client.publisher("").open();
        publisher.publish(numbered(1));
        same(waiting.join().getClass(), IllegalStateException.class);
        session.flush();
        publisher.publish(numbered(2));
        publisher.publish(numbered(6));
        same(List.of(next(), next()), List.of(1L, 6L));
    }

    static void handlersHaveTheLoaderOfTheClientsMaker(Client other) throws Exception {
        ClassLoader own = new ClassLoader() {};
        Thread.currentThread().setContextClassLoader(own);
        try (Client client = Client.connect()) {
            CompletableFuture<ClassLoader> found = new CompletableFuture<>();
            client.publisher("").onStatus(status -> found.complete(Thread.currentThread().getContextClassLoader())).open();
            same(found.join(), own);
        }
    }

    static void futuresPublishBeyondTheWindow(Client client) throws Exception {
        Event large = Event.builder().payload(new byte[500_000]).build();
        Publisher publisher = client.publisher("").open();
        List<CompletableFuture<EventId>> saved = new ArrayList<>();
        CompletableFuture<Void> queued = new CompletableFuture<>();
        Session session = client.session("").open(delivery -> publisher.publish(numbered(0)).thenRun(() -> {
            while (saved.size() < 100) saved.add(publisher.publish(large));
        }).whenComplete((nothing, failure) -> queued.complete(null)));
        session.subscribe(1, "n = 1").join();
        publisher.publish(numbered(1));
        queued.join();
        same(saved.size(), 100);
        saved.forEach(CompletableFuture::join);
    }

    static void closingHasATimeLimit(Client client) throws Exception {
        CompletableFuture<Void> entered = new CompletableFuture<>();
        Session session = client.session("stuck").open(delivery -> {
            entered.complete(null);
            new CompletableFuture<>().join();
        });
        session.subscribe(1, "n = 1").join();
        client.publisher("").open().publish(numbered(1));
        entered.join();
        same(codeOf(() -> client.close(Duration.ofMillis(100))), "Ended unavailable");
        same(codeOf(session.ended()::join), "Ended unavailable");
    }

    /** It passes if the JVM ends. */
    static void aFutureMayExitWhileAHookWaits(Client client) throws Exception {
        Publisher publisher = client.publisher("").open();
        Runtime.getRuntime().addShutdownHook(new Thread(publisher::close));
        publisher.ended().thenRun(() -> System.exit(0));
        publisher.close();
    }

    static void standby(Client client) throws Exception {
        Publisher live = client.publisher("exchange").sequence("n").open();
        live.publish(numbered(7)).join();
        BlockingQueue<Status> statuses = new LinkedBlockingQueue<>();
        Publisher standby = client.publisher("exchange").sequence("n").standby().onStatus(statuses::add).open();
        Status status;
        do status = statuses.take(); while (!status.connected() && !status.standingBy());
        same(status.standingBy(), true);
        live.close();
        do status = statuses.take(); while (!status.connected());
        same(status.lastSequence().getAsLong(), 7L);
        same(standby.publish(numbered(7)).join(), EventId.DUPLICATE);
        same(standby.publish(numbered(8)).join().equals(EventId.DUPLICATE), false);
    }

    static void keys(Client client) throws Exception {
        Publisher feed = client.publisher("quotes").key("symbol").sequence("n").resumeAfter(4).open();
        same(feed.publish(Event.builder().set("symbol", "AAB").set("n", 4).build()).join(), EventId.DUPLICATE);
        EventId first = feed.publish(Event.builder().set("symbol", "AAB").set("n", 5).build()).join();
        CompletableFuture<Boolean> isWhole = new CompletableFuture<>();
        client.session("").leaves().conflate(Duration.ofMillis(5)).onSnapshotEnd((id, why) -> isWhole.complete(why.isEmpty()))
            .open(got::add).subscribe(1, "symbol = 'AAB' AND n < 6", Session.Option.SNAPSHOT, Session.Option.LEAVES);
        same(isWhole.join(), true);
        feed.publish(Event.builder().set("symbol", "AAB").set("n", 6).build());
        Delivery row = got.take(), left = got.take();
        same(List.of(row.kind(), row.id()), List.of(Delivery.Kind.SNAPSHOT, first));
        same(List.of(left.kind(), left.event().get("symbol")), List.of(Delivery.Kind.LEFT, "AAB"));
        BlockingQueue<Delivery> days = new LinkedBlockingQueue<>();
        client.session("").leaves().open(days::add).subscribe(1, "day > 0", Session.Option.LEAVES).join();
        for (long day = 7; day <= 8; day++) {
            try (Publisher tape = client.publisher("days").sequence("tick").sequenceEpoch(day).key("day").keyTtl(Duration.ofMillis(200)).open()) {
                same(tape.publish(Event.builder().set("day", day).set("tick", 1).build()).join(), days.take().id());
            }
            same(days.take().kind(), Delivery.Kind.LEFT);
        }
        client.session("").replayFrom(left.time(), 1).open(got::add).subscribe(1, "symbol = 'AAB'");
        same(next(), 6L);
    }

    /** It prints its broker's name, and goes on publishing until it is told that this has been killed. */
    static void failover(Client client) throws Exception {
        AtomicLong last = new AtomicLong();
        CompletableFuture<Status> status = new CompletableFuture<>();
        Session session = client.session("steady").onStatus(onceConnected(status)).open(delivery -> {
            same(delivery.event().get("n"), last.incrementAndGet());
            if (delivery.event().get("end") != null) got.add(delivery);
        });
        session.subscribe(1, "n > 0").join();
        Publisher publisher = client.publisher("feed").open();
        List<CompletableFuture<EventId>> answers = new ArrayList<>();
        while (System.in.available() == 0) {
            answers.add(publisher.publish(numbered(answers.size() + 1)));
            if (answers.size() % 500 == 0) answers.get(answers.size() - 400).join();
            if (answers.size() == 5000) System.out.println(status.join().broker());
        }
        publisher.publish(Event.builder().set("n", answers.size() + 1).set("end", true).build());
        publisher.flush();
        session.ended().whenComplete((nothing, failure) -> { if (failure != null) System.exit(1); });
        same(next(), answers.size() + 1L);
    }
}
