package weir;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import weir.WeirException.Ended;
import weir.WeirException.Refused;

/**
 * What a {@link Publisher} and a {@link Session} have in common. Any thread may use one.
 *
 * <p>A request returns a future, and the futures complete in order, on the client's thread. A request does not wait for
 * room there, but is queued beyond the window. Any other method that would have to wait there throws
 * {@link IllegalStateException}. One that is interrupted while it waits abandons the channel.
 *
 * @param <T> what an answer holds
 */
public abstract sealed class Channel<T> extends Listener implements AutoCloseable permits Publisher, Session {
    private final Client client;
    private final Consumer<Status> statusListener;
    private final Answer<Void> ended = new Answer<>();
    private final CompletableFuture<Void> allTold = new CompletableFuture<>();
    private volatile Ended ending;

    /** Guards the fields below. No callback is made, and no native call waits, while it is held. */
    private final Object lock = new Object();
    private final ArrayDeque<Answer<T>> unanswered = new ArrayDeque<>();
    private long handle, requests, answers;
    private String name;
    private Refused firstRefusal;
    private boolean isOpenAnswered, isClosing, hasEndedAsAsked;

    Channel(Client client, Consumer<Status> statusListener) {
        this.client = client;
        this.statusListener = statusListener;
    }

    /** {@return its name, which was generated if none was given} */
    public final String name() {
        synchronized (lock) {
            return name;
        }
    }

    /** {@return a future that completes when it has closed as asked, and fails with {@link Ended} at any other end} */
    public final CompletableFuture<Void> ended() {
        return ended.copy();
    }

    /**
     * Waits until a broker has accepted the name and options, and every request so far is answered.
     *
     * @throws Refused the first refusal since the last flush
     * @throws Ended if it has ended, other than by closing
     */
    public final void flush() {
        long made;
        synchronized (lock) {
            made = requests;
        }
        waitUntil(() -> isOpenAnswered && answers >= made);
        throwWhatWentWrong();
    }

    /**
     * Takes no more requests, and ends once all are answered. A session goes on delivering until the brokers have stored
     * how far it got, so that its next process gets no duplicates. It does not wait.
     *
     * @return what {@link #ended()} does
     */
    public final CompletableFuture<Void> closeAsync() {
        return beginClosing(Native::close);
    }

    /** Does what {@link #closeAsync()} does, waits for the end, and throws what {@link #flush()} would. */
    @Override
    public final void close() {
        Native.checkMayWait();
        closeWithin(Long.MAX_VALUE);
    }

    /**
     * Disconnects at once, as a crash would. A session's next process may get the last few events again. It does not wait
     * for a handler that is running.
     */
    public final void abandon() {
        end(new Ended("closed", "it was abandoned", null), false);
        client.forget(this);
    }

    abstract T valueOfAnswer(byte[] publisher, long number);

    /** It is abandoned if the time runs out. */
    final void closeWithin(long nanoseconds) {
        closeAsync();
        try {
            CompletableFuture.anyOf(allTold, client.abandoned).get(nanoseconds, TimeUnit.NANOSECONDS);
        } catch (InterruptedException interruption) {
            giveUp(interruption);
        } catch (TimeoutException | ExecutionException late) {
            end(new Ended("unavailable", "it did not close in time, and was abandoned", null), false);
        }
        client.forget(this);
        throwWhatWentWrong();
    }

    final void open(LongSupplier opening) {
        synchronized (lock) {
            handle = opening.getAsLong();
            name = Utf8.decode(Native.name(handle));
        }
    }

    final boolean hasEnded() {
        return ending != null;
    }

    final CompletableFuture<Void> beginClosing(LongConsumer closing) {
        synchronized (lock) {
            isClosing = true;
            if (ending == null) closing.accept(handle);
        }
        return ended();
    }

    final void callWithHandle(LongConsumer call) {
        synchronized (lock) {
            if (ending != null) throw new Ended(ending);
            call.accept(handle);
        }
    }

    /** Called once, after it has ended. */
    void onEnd(Ended why) {}

    /** Waits while the window is full. It throws if the request is not queued, so that no later one overtakes it. */
    final CompletableFuture<T> request(LongToIntFunction attempt) {
        while (true) {
            long answered;
            synchronized (lock) {
                if (ending != null) throw new Ended(ending);
                if (isClosing) throw new Ended("closed", "it is closing", null);
                answered = answers;
                if (attempt.applyAsInt(handle) != Native.FULL) {
                    // If it has ended natively, the callback that says why is on its way, and fails this too.
                    Answer<T> answer = new Answer<>();
                    unanswered.add(answer);
                    ++requests;
                    return answer;
                }
            }
            waitUntil(() -> answers > answered);
        }
    }

    /** Ends it because the application's callback threw. The current event is left to the next process. */
    final void fail(Throwable thrown) {
        Client.LOG.log(Level.ERROR, "a callback of " + name() + " threw, so it is abandoned", thrown);
        end(new Ended("closed", "a callback threw " + thrown, thrown), false);
    }

    private void waitUntil(BooleanSupplier isDone) {
        try {
            synchronized (lock) {
                while (ending == null && !isDone.getAsBoolean()) {
                    Native.checkMayWait();
                    lock.wait();
                }
            }
        } catch (InterruptedException interruption) {
            giveUp(interruption);
        }
    }

    private void giveUp(InterruptedException interruption) {
        end(new Ended("unavailable", "a wait was interrupted", interruption), false);
        Thread.currentThread().interrupt();
    }

    private void throwWhatWentWrong() {
        synchronized (lock) {
            if (ending != null && !hasEndedAsAsked) throw new Ended(ending);
            Refused refusal = firstRefusal;
            firstRefusal = null;
            if (refusal != null) throw refusal;
        }
    }

    private void end(Ended why, boolean isAsAsked) {
        endUntold(why, isAsAsked).run();
    }

    /** Ends it, and returns the step that completes its futures. That runs the application's code, which may never return. */
    final Runnable endUntold(Ended why, boolean isAsAsked) {
        List<Answer<T>> orphans;
        synchronized (lock) {
            if (ending != null) return () -> {};
            Native.abandon(handle);  // This comes first, so that the events which are dropped from here on are not confirmed.
            ending = why;
            hasEndedAsAsked = isAsAsked;
            orphans = List.copyOf(unanswered);
            unanswered.clear();
            lock.notifyAll();
        }
        return () -> tellOfEnd(why, isAsAsked, orphans);
    }

    private void tellOfEnd(Ended why, boolean isAsAsked, List<Answer<T>> orphans) {
        orphans.forEach(answer -> answer.completeExceptionally(why));
        onEnd(why);
        if (isAsAsked) {
            client.forget(this);
            ended.complete(null);
        } else {
            ended.completeExceptionally(why);
        }
        allTold.complete(null);
    }

    // The native library calls these.

    @Override
    final ByteBuffer onThreadStarted() {
        return client.onThreadStarted();
    }

    private void onAnswer(byte[] code, byte[] message, byte[] publisher, long number) {
        Refused refusal = code == null ? null : new Refused(Utf8.decode(code), Utf8.decode(message));
        Answer<T> answer;
        synchronized (lock) {
            answer = unanswered.poll();
            if (answer == null) return;
            if (firstRefusal == null) firstRefusal = refusal;
            // A full stream answers an Open in no other way.
            isOpenAnswered |= refusal != null && refusal.code().equals("disk_full");
        }
        if (refusal == null) {
            answer.complete(valueOfAnswer(publisher, number));
        } else {
            answer.completeExceptionally(refusal);
        }
        synchronized (lock) {
            ++answers;
            lock.notifyAll();
        }
    }

    private void onStatus(boolean connected, boolean resumed, boolean standingBy, byte[] broker, byte[] reason,
                          boolean hasSequence, long sequence) {
        Status status = new Status(connected, resumed, standingBy, Utf8.decode(broker), Utf8.decode(reason),
                                   hasSequence ? OptionalLong.of(sequence) : OptionalLong.empty());
        synchronized (lock) {
            isOpenAnswered |= connected || standingBy;
            lock.notifyAll();
        }
        Client.LOG.log(Level.DEBUG, "{0}: {1}", name(), status);
        try {
            if (!hasEnded()) statusListener.accept(status);
        } catch (Throwable thrown) {
            fail(thrown);
        }
    }

    private void onEnded(byte[] code, byte[] message) {
        Ended why = new Ended(Utf8.decode(code), Utf8.decode(message), null);
        boolean isAsAsked = why.code().equals("closed");
        if (!isAsAsked) Client.LOG.log(Level.WARNING, "{0} has ended: {1}", name(), why.getMessage());
        end(why, isAsAsked);
    }
}
