package org.crosswalk.host.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of a peer's sockets, on whose thread the engine runs too. It adds two things to Netty's: it can rest
 * without being woken by neighbours, and a second thread stands in for it while it is long at other work.
 */
public final class Loop extends SingleThreadIoEventLoop {
    private static final long LONG_WORK_NS = MILLISECONDS.toNanos(100);
    private static final long LOOK_EVERY_NS = MILLISECONDS.toNanos(250);
    private static final long HANGS_AFTER_NS = MILLISECONDS.toNanos(2_000);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A client's connection is accepted by one poll and read by the next, and a large body takes several. */
    private static final int MAX_POLLS_AFTER_REST = 8;

    private final Thread standIn = new DefaultThreadFactory("stand-in", true).newThread(this::watch);

    /** Whoever took this last runs the loop. Its own thread gives it up only for the time of an {@link #aside}. */
    private final Semaphore vacancy = new Semaphore(0);

    private volatile boolean isAway;
    private volatile long awaySinceNs;

    /** The thread that runs the loop in the place of its own. */
    private volatile @Nullable Thread substitute;

    private volatile @Nullable Thread worker;
    private long workerCpuNs;
    private long workerRanAtNs;

    /** Has the clients' sockets, which Netty's selector has too. */
    private final Selector clients = openSelector();

    private volatile boolean isResting;
    private boolean mustRest;
    private long restUntilNs;
    private boolean isPolling;

    Loop() {
        super(null, new DefaultThreadFactory("peer", true), NioIoHandler.newFactory());
        terminationFuture().addListener(_ -> clients.close());
    }

    /** The processor time of the thread that takes the turns. Any thread may ask. */
    public long workerTimeNs() {
        return worker instanceof Thread thread ? Math.max(0, THREADS.getThreadCpuTime(thread.threadId())) : 0;
    }

    private static Selector openSelector() {
        try {
            return Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Lets what comes in on this socket end a rest. Call it on the loop. */
    void wakeFor(Channel client) {
        SelectableChannel socket = ((AbstractNioChannel) client).unsafe().ch();
        try {
            socket.register(clients, socket.validOps() & (SelectionKey.OP_READ | SelectionKey.OP_ACCEPT));
            // A socket is closed only once each of its selectors has looked at it.
            client.closeFuture().addListener(_ -> clients.selectNow(_ -> {}));
        } catch (ClosedChannelException _) {
            // Nothing more comes in on it.
        }
    }

    /**
     * Once the tasks in hand are done, leaves the sockets and the scheduled tasks alone until this {@link System#nanoTime}.
     * Tasks from other threads run meanwhile, such as the answer to a query or a piece of a backup. A client ends the rest.
     */
    public void restUntil(long timeNs) {
        mustRest = true;
        restUntilNs = timeNs;
    }

    /**
     * Lets a task do work that touches nothing of the loop's. If that takes long, other tasks run meanwhile, so links
     * stay alive and clients are served.
     */
    public <T> T aside(Supplier<T> work) {
        if (substitute != null) {
            return work.get();
        }
        awaySinceNs = System.nanoTime();
        isAway = true;
        vacancy.release();
        try {
            return work.get();
        } finally {
            isAway = false;
            if (!vacancy.tryAcquire()) {
                ioHandler().wakeup();
                vacancy.acquireUninterruptibly();
            }
        }
    }

    /** Like {@link #execute}, but if the loop's own thread is {@linkplain #aside away}, the caller runs the waiting tasks in its place. */
    public void executeAtOnce(Runnable task) {
        execute(task);
        standInIfVacant(() -> runAllTasks(LONG_WORK_NS));
    }

    private void standInIfVacant(Runnable work) {
        if (isAway && vacancy.tryAcquire()) {
            substitute = Thread.currentThread();
            try {
                work.run();
            } finally {
                substitute = null;
                vacancy.release();
            }
        }
    }

    /** Whether the loop's own thread is away at work, and gets on with it. One that hangs, as on a dead disk, does not. Ask on the loop. */
    boolean isAtLongWork() {
        Thread away = worker;
        if (!standIn.equals(substitute) || away == null) {
            return false;
        }
        long nowNs = System.nanoTime();
        long cpuNs = THREADS.getThreadCpuTime(away.threadId());
        if (cpuNs != workerCpuNs) {
            workerCpuNs = cpuNs;
            workerRanAtNs = nowNs;
        }
        return nowNs - workerRanAtNs < HANGS_AFTER_NS;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return substitute instanceof Thread other ? other.equals(thread) : super.inEventLoop(thread);
    }

    @Override
    protected void run() {
        worker = Thread.currentThread();
        standIn.start();
        super.run();
    }

    @Override
    protected int runIo() {
        if (!mustRest) {
            return super.runIo();
        }
        mustRest = false;
        rest();
        int handled = 0;
        isPolling = true;
        for (int polls = 0, more = 1; more > 0 && polls < MAX_POLLS_AFTER_REST; polls++) {
            more = super.runIo();
            handled += more;
        }
        isPolling = false;
        return handled;
    }

    /** Netty blocks on the sockets only while it has no tasks. */
    @Override
    protected boolean hasTasks() {
        return isPolling || super.hasTasks();
    }

    @Override
    public void execute(Runnable task) {
        super.execute(task);
        if (isResting) {
            clients.wakeup();
        }
    }

    private void rest() {
        isResting = true;
        try {
            for (long leftNs = restUntilNs - System.nanoTime(); leftNs > 0; leftNs = restUntilNs - System.nanoTime()) {
                Runnable task = pollTask();
                if (task != null) {
                    safeExecute(task);
                } else if (clients.select(_ -> {}, NANOSECONDS.toMillis(leftNs) + 1) > 0) {
                    return;
                }
            }
        } catch (IOException _) {
            // A rest only saves work.
        } finally {
            isResting = false;
        }
    }

    private void watch() {
        while (!isShutdown()) {
            LockSupport.parkNanos(LOOK_EVERY_NS);
            if (isAway && System.nanoTime() - awaySinceNs > LONG_WORK_NS) {
                standInIfVacant(() -> {
                    while (isAway) {
                        runIo();
                        runAllTasks(LONG_WORK_NS);
                    }
                });
            }
        }
    }
}
