package org.crosswalk.host.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Gives a busy peer room for new objects. Each young collection copies all the work in hand, so that costs the more the smaller the young
 * heap is. The serial collector sizes it at a full collection, in proportion to the old one, which follows two options that can be set.
 */
final class YoungHeap {
    private static final long MOST_BYTES = 256 << 20;

    /** Every peer has about so much, though it may still be in the young heap. */
    private static final long LEAST_IN_USE_BYTES = 16 << 20;

    /** A peer that uses some part of the cores may have this much of the same part of the memory. So all together stay within the machine. */
    private static final double OF_THE_MEMORY = 1.0 / 12;

    private static final String LEAST_FREE = "MinHeapFreeRatio", MOST_FREE = "MaxHeapFreeRatio";

    private final HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final int usualLeastFree = option(LEAST_FREE);
    private final int usualMostFree = option(MOST_FREE);
    private final int oldForYoung = option("NewRatio");
    private final MemoryPoolMXBean old;
    private final long bytesForACore;
    private final long mostBytes;

    private YoungHeap(MemoryPoolMXBean old) {
        this.old = old;
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        bytesForACore =
                (long) (machineBytes * OF_THE_MEMORY) / Runtime.getRuntime().availableProcessors();
        long mostOld = old.getUsage().getMax();
        mostBytes = Math.min(MOST_BYTES, Math.min(Runtime.getRuntime().maxMemory() - mostOld, mostOld / oldForYoung));
    }

    /** Null if the user has chosen another collector. */
    static @Nullable YoungHeap ofThisJvm() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .findFirst()
                .map(YoungHeap::new)
                .orElse(null);
    }

    long bytes() {
        return Runtime.getRuntime().totalMemory() - old.getUsage().getCommitted();
    }

    /** For an engine that uses so much of a core. */
    long bytesFor(double cores) {
        return Math.min(mostBytes, (long) (cores * bytesForACore));
    }

    /** The next full collection leaves about so many bytes, or what the usual options give if that is more. It leaves less if much is garbage. */
    void aimAt(long bytes) {
        long free =
                100 - 100 * Math.max(LEAST_IN_USE_BYTES, old.getUsage().getUsed()) / Math.max(1, bytes * oldForYoung);
        int leastFree = Math.clamp(free, usualLeastFree, Math.max(usualLeastFree, 99));
        // The least must never be above the most.
        jvm.setVMOption(MOST_FREE, "100");
        jvm.setVMOption(LEAST_FREE, Integer.toString(leastFree));
        jvm.setVMOption(MOST_FREE, Integer.toString(Math.max(leastFree, usualMostFree)));
    }

    private int option(String name) {
        return Integer.parseInt(jvm.getVMOption(name).getValue());
    }
}
