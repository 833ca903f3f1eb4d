package org.crosswalk.lab.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Hands out ports of the loopback address. Tests run in several JVMs at once, and each keeps to a block of its own, since
 * a port looks free until its peer has started, and again while that is down.
 */
public final class Ports {
    /** All blocks lie below the ports that the system gives to outgoing connections, which could take a dead peer's. */
    private static final int FIRST = 14_000;

    private static final int MOST_FORKS = 8;
    private static final int BLOCK = 2_250;
    private static final Ports OWN = new Ports(Integer.getInteger("crosswalk.fork", 0));

    private final int start;
    private int next = ThreadLocalRandom.current().nextInt(BLOCK);

    private Ports(int fork) {
        start = FIRST + fork % MOST_FORKS * BLOCK;
    }

    public static int free() {
        return freeRange(1);
    }

    /** The first of so many consecutive free ports. */
    public static int freeRange(int count) {
        return OWN.take(count);
    }

    private synchronized int take(int count) {
        for (int passed = 0; passed < BLOCK; passed += count) {
            if (next + count > BLOCK) {
                next = 0;
            }
            int first = start + next;
            next += count;
            if (IntStream.range(first, first + count).allMatch(Ports::isFree)) {
                return first;
            }
        }
        throw new IllegalStateException("no port is free");
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
