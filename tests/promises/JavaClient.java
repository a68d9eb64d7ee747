import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import weir.Channel;
import weir.Client;
import weir.Delivery;
import weir.Event;
import weir.EventId;
import weir.Publisher;
import weir.Session;
import weir.Status;
import weir.WeirException;

/** The Java client behind the same JSON lines as `weir pub` and `weir sub`. Usage: pub|sub SERVERS NAME [--OPTION=VALUE | FILTER]... */
public final class JavaClient {
    /** The check sends only flat objects, whose strings have no escapes. */
    private static final Pattern MEMBER = Pattern.compile("\"([^\"]*)\": (?:\"([^\"]*)\"|([^,}]+))");
    private static final FileOutputStream OUTPUT = new FileOutputStream(FileDescriptor.out);
    /** Held from a request until its future has a listener, so that no later line can be printed before its answer. */
    private static final Object ORDER = new Object();

    private static final Map<String, String> options = new LinkedHashMap<>();
    private static final List<String> filters = new ArrayList<>();
    private static boolean isStopping;

    public static void main(String[] words) throws InterruptedException {
        for (String word : List.of(words).subList(3, words.length)) {
            String[] parts = word.split("=", 2);
            if (word.startsWith("--")) options.put(parts[0].substring(2), parts[parts.length - 1]);
            else filters.add(word);
        }
        Client client = Client.connect(words[1].split(","));
        if (words[0].equals("pub")) publish(client.publisher(words[2]));
        else subscribe(client.session(words[2]));
        Thread.currentThread().join();
    }

    private static void publish(Publisher.Builder builder) {
        if (options.containsKey("advertise")) builder.advertisement(options.get("advertise"));
        if (options.containsKey("key")) builder.key(options.get("key").split(","));
        if (options.containsKey("sequence")) builder.sequence(options.get("sequence"));
        if (options.containsKey("resume-after")) builder.resumeAfter(Long.parseLong(options.get("resume-after")));
        if (options.containsKey("standby")) builder.standby();
        Publisher publisher = builder.onStatus(JavaClient::showStatus).open();
        serve(publisher, line -> showAnswer(publisher.publish(eventOf(line)), Map.of(),
                                            id -> id.equals(EventId.DUPLICATE) ? object("duplicate", true) : object("id", id.toString())));
    }

    private static Event eventOf(Map<String, Object> line) {
        Event.Builder event = Event.builder();
        line.forEach((name, value) -> {
            if (name.equals("$payload")) event.payload(((String) value).getBytes(StandardCharsets.UTF_8));
            else if (value instanceof String text) event.set(name, text);
            else if (value instanceof Long integer) event.set(name, integer.longValue());
            else if (value instanceof Double real) event.set(name, real.doubleValue());
            else event.set(name, (Boolean) value);
        });
        return event.build();
    }

    private static void subscribe(Session.Builder builder) {
        String start = options.get("from");
        if (start != null && start.endsWith("+00:00")) {
            builder.replayFrom(OffsetDateTime.parse(start).toInstant(), filters.size());
        } else if (start != null) {
            int colon = start.lastIndexOf(':');
            builder.replayFrom(new EventId(start.substring(0, colon), Long.parseUnsignedLong(start.substring(colon + 1))), filters.size());
        }
        if (options.containsKey("conflate")) builder.conflate(Duration.ofMillis(Long.parseLong(options.get("conflate").replace("ms", ""))));
        builder.onSnapshotEnd((id, why) -> say(object("type", "snapshot_end", "id", id, "incomplete", why.isPresent())));
        Session session = builder.times().leaves().onStatus(JavaClient::showStatus).open(JavaClient::showDelivery);
        synchronized (ORDER) {
            long id = 0;
            for (String filter : filters) change(session, object("op", "subscribe", "id", ++id, "filter", filter, "leaves", options.containsKey("leaves")));
        }
        serve(session, line -> change(session, line));
    }

    private static void change(Session session, Map<String, Object> line) {
        long id = (Long) line.get("id");
        String op = (String) line.get("op"), filter = (String) line.get("filter");
        Session.Option[] asked = Stream.of(Session.Option.values()).filter(option -> Boolean.TRUE.equals(line.get(option.name().toLowerCase())))
                                     .toArray(Session.Option[]::new);
        CompletableFuture<Void> answer = switch (op) {
            case "subscribe" -> session.subscribe(id, filter, asked);
            case "modify" -> session.modify(id, filter, asked);
            case "ensure" -> session.ensure(id, filter, asked);
            default -> session.unsubscribe(id);
        };
        showAnswer(answer, object("op", op, "id", id), nothing -> Map.of());
    }

    /** Makes a request of each line until the channel ends. SIGTERM closes it cleanly. */
    private static void serve(Channel<?> channel, Consumer<Map<String, Object>> request) {
        CompletableFuture<Void> exit = channel.ended().whenComplete((nothing, thrown) -> {
            synchronized (ORDER) {
                if (thrown != null) say(object("type", "fatal", "code", ((WeirException) thrown.getCause()).code(), "message", thrown.getMessage()));
                Runtime.getRuntime().halt(thrown == null ? 0 : 1);
            }
        });
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            synchronized (ORDER) {
                isStopping = true;
            }
            channel.closeAsync();
            exit.join();
        }));
        try {
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().map(JavaClient::parse).forEach(line -> {
                synchronized (ORDER) {
                    if (!isStopping) request.accept(line);
                }
            });
        } catch (WeirException.Ended ended) {
            exit.join();
        }
    }

    private static <T> void showAnswer(CompletableFuture<T> answer, Map<String, Object> request, Function<T, Map<String, Object>> describe) {
        answer.whenComplete((value, thrown) -> {
            if (thrown instanceof WeirException.Ended) return;
            Map<String, Object> line = object("type", thrown == null ? "ack" : "error");
            line.putAll(request);
            line.putAll(thrown == null ? describe.apply(value) : object("code", ((WeirException) thrown).code()));
            say(line);
        });
    }

    private static void showDelivery(Delivery delivery) {
        Map<String, Object> attributes = new LinkedHashMap<>(delivery.event().attributes());
        if (delivery.event().payload().length > 0) attributes.put("$payload", new String(delivery.event().payload(), StandardCharsets.UTF_8));
        String id = delivery.id().toString(), time = delivery.time().toString();
        say(switch (delivery.kind()) {
            case EVENT -> object("type", "event", "id", id, "subscriptions", delivery.subscriptions(), "time", time, "attributes", attributes);
            case SNAPSHOT -> object("type", "snapshot", "id", delivery.subscriptions().get(0), "event", id, "time", time, "attributes", attributes);
            case LEFT -> object("type", "left", "id", id, "subscriptions", delivery.subscriptions(), "key", attributes);
        });
    }

    private static void showStatus(Status status) {
        say(object("type", "status", "state", status.connected() ? "connected" : status.standingBy() ? "standby" : "disconnected", "broker", status.broker()));
    }

    private static Map<String, Object> parse(String line) {
        Map<String, Object> members = new LinkedHashMap<>();
        MEMBER.matcher(line).results().forEach(found -> members.put(found.group(1), found.group(2) != null ? found.group(2) : valueOf(found.group(3))));
        return members;
    }

    private static Object valueOf(String word) {
        if (word.matches("true|false")) return Boolean.valueOf(word);
        if (word.matches("-?\\d+")) return Long.valueOf(word);
        return Double.valueOf(word);
    }

    private static Map<String, Object> object(Object... namesAndValues) {
        Map<String, Object> members = new LinkedHashMap<>();
        for (int at = 0; at < namesAndValues.length; at += 2) members.put((String) namesAndValues[at], namesAndValues[at + 1]);
        return members;
    }

    private static String json(Object value) {
        if (value instanceof Map<?, ?> members)
            return members.entrySet().stream().map(member -> json(member.getKey()) + ":" + json(member.getValue())).collect(Collectors.joining(",", "{", "}"));
        if (value instanceof List<?> elements) return elements.stream().map(JavaClient::json).collect(Collectors.joining(",", "[", "]"));
        return value instanceof String text ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"' : String.valueOf(value);
    }

    private static void say(Map<String, Object> line) {
        synchronized (ORDER) {
            try {
                OUTPUT.write((json(line) + "\n").getBytes(StandardCharsets.UTF_8));
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
    }
}
