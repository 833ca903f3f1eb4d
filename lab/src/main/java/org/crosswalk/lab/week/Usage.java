package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** What the peers on this machine have used so far. Memory is read from Linux's /proc, and is 0 elsewhere. */
record Usage(Map<Campus, Duration> cpu, Duration driverCpu, long memoryBytes, long diskBytes) {
    private static final double GIB = 1 << 30;

    static Usage of(Site site, Consortium consortium) throws IOException {
        Map<Campus, Duration> cpu = new HashMap<>();
        long memory = 0;
        long disk = 0;
        for (Campus campus : consortium.campuses()) {
            Optional<ProcessHandle> process = site.process(campus);
            if (process.isPresent()) {
                cpu.put(campus, cpu(process.get()));
                memory += proportionalSetBytes(process.get());
                disk += bytesIn(site.data().resolve(campus.name()));
            }
        }
        return new Usage(cpu, cpu(ProcessHandle.current()), memory, disk);
    }

    /** Prints the CPU time since an earlier reading, of the peers that ran throughout. */
    void reportCpuSince(Usage earlier, long derivedRows, Report report) {
        double seconds = 0;
        for (Map.Entry<Campus, Duration> now : cpu.entrySet()) {
            Duration before = earlier.cpu.getOrDefault(now.getKey(), now.getValue());
            seconds += Math.max(0, now.getValue().minus(before).toMillis() / 1000.0);
        }
        if (!cpu.isEmpty()) {
            report.figure(
                    "CPU of the peers",
                    "%s s, %s microseconds for each of %s derived rows"
                            .formatted(
                                    Report.decimal(seconds),
                                    Report.decimal(1e6 * seconds / derivedRows),
                                    Report.count(derivedRows)));
        }
        report.figure(
                "CPU of this driver",
                Report.decimal(driverCpu.minus(earlier.driverCpu).toMillis() / 1000.0) + " s");
    }

    void reportSpace(Census census, Report report) {
        if (cpu.isEmpty()) {
            return;
        }
        long rows = cpu.keySet().stream()
                .mapToLong(campus -> census.rowsAt[campus.index()])
                .sum();
        report.figure("memory (PSS) of " + cpu.size() + " peers", space(memoryBytes, rows));
        report.figure("disk of " + cpu.size() + " peers", space(diskBytes, rows));
    }

    private static String space(long bytes, long rows) {
        return Report.decimal(bytes / GIB) + " GiB, " + Report.count(bytes / rows) + " bytes for each visible row";
    }

    private static Duration cpu(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private static long proportionalSetBytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }

    private static long bytesIn(Path folder) throws IOException {
        AtomicLong bytes = new AtomicLong();
        Files.walkFileTree(folder, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                bytes.addAndGet(attributes.size());
                return FileVisitResult.CONTINUE;
            }

            // A running peer deletes files all the time.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException problem) {
                return FileVisitResult.CONTINUE;
            }
        });
        return bytes.get();
    }
}
