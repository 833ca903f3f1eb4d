package org.crosswalk.host.http;

import io.netty.buffer.Unpooled;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.SummarySnapshot;
import io.prometheus.metrics.model.snapshots.SummarySnapshot.SummaryDataPointSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.Meters;
import org.crosswalk.host.json.AttachmentReport;
import org.crosswalk.model.api.Status;
import org.jspecify.annotations.Nullable;

/** {@code GET /metrics}, for Prometheus. A peer that is never asked pays for nothing but its counters. */
final class MetricsEndpoint {
    private static final String PREFIX = "crosswalk_";

    private MetricsEndpoint() {}

    static Reply answer(Keeper keeper, Keyring keyring, @Nullable Ages ages, @Nullable AttachmentReport attachment) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, snapshots(keeper, keyring));
            if (attachment != null) {
                PrometheusTextFormatWriter.create().write(text, snapshots(attachment));
            }
            if (ages != null) {
                PrometheusTextFormatWriter.create()
                        .write(text, snapshots(keeper.instance().lastStatus(), ages));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Reply.Body(
                200, PrometheusTextFormatWriter.CONTENT_TYPE, Unpooled.wrappedBuffer(text.toByteArray()), Map.of());
    }

    private static MetricSnapshots snapshots(Keeper keeper, Keyring keyring) throws IOException {
        Status status = keeper.instance().lastStatus();
        Meters meters = keeper.meters();
        Runtime jvm = Runtime.getRuntime();
        boolean ready = keeper.problem() == null && status.state().equals("ready");
        return MetricSnapshots.of(
                gauge("ready", "1 if the peer takes edits and answers queries.", ready ? 1 : 0),
                gauge("changing", "1 while the peer follows a change of definition.", status.changing() ? 1 : 0),
                gauge("offline", "1 if the peer has been told to work offline.", status.offline() ? 1 : 0),
                gauge("held_transactions", "Transactions that are held here.", status.held()),
                gauge(
                        "collisions",
                        "Keys under which two origins have inserted different rows.",
                        status.collisions().count()),
                gauge(
                        "orphans",
                        "Own edits that have found no row.",
                        status.orphans().count()),
                gauge("placeholders", "Visible cells that hold a placeholder.", status.placeholders()),
                gauge(
                        "stopped_mappings",
                        "Mappings at which the chase was stopped.",
                        status.stopped().size()),
                gauge(
                        "transactions_on_one_disk",
                        "Acknowledged transactions that no other peer has.",
                        status.onOneDisk()),
                gauge(
                        "disk_free_bytes",
                        "Room on the data folder's disk.",
                        keeper.data().freeBytes()),
                gauge(
                        "certificate_left_seconds",
                        "Time until this peer's certificate expires.",
                        Duration.between(
                                        Instant.now(),
                                        keyring.certificate().getNotAfter().toInstant())
                                .toSeconds()),
                gauge("heap_bytes", "The size of the JVM's heap.", jvm.totalMemory()),
                ofLinks("link_connected", "1 if the neighbour is connected.", status, link -> link.connected() ? 1 : 0),
                ofLinks("link_backlog", "What is queued for the neighbour.", status, Status.Link::backlog),
                timer("commit_seconds", "From a parsed transaction to its acknowledgement.", meters.commits),
                timer("query_seconds", "Queries that were answered.", meters.queries),
                timer("turn_seconds", "Turns of the engine. At one second a second it is saturated.", meters.turns),
                timer("sync_seconds", "Syncs of the store.", meters.syncs),
                counter("committed_edits", "Edits that clients committed here.", meters.committedEdits),
                counter("changed_rows", "Changes of visible rows, local and derived.", meters.changedRows),
                counter("link_received_frames", "Frames from neighbours.", meters.framesIn),
                counter("link_sent_frames", "Frames to neighbours.", meters.framesOut),
                counter("link_received_bytes", "Bytes in frames from neighbours.", meters.bytesIn),
                counter("link_sent_bytes", "Bytes in frames to neighbours.", meters.bytesOut),
                counter("failures", "Times that the engine or its store failed.", meters.failures));
    }

    private static MetricSnapshots snapshots(Status status, Ages ages) {
        return MetricSnapshots.of(
                gauge(
                        "oldest_hold_seconds",
                        "The age of the oldest held transaction.",
                        Ages.secondsSince(ages.oldestHold())),
                ofLinks(
                        "link_lag_seconds",
                        "The age of the transaction that is first in line for the neighbour.",
                        status,
                        link -> Ages.secondsSince(ages.firstInLine().get(link.peer()))));
    }

    private static MetricSnapshots snapshots(AttachmentReport report) {
        return MetricSnapshots.of(
                gauge(
                        "attach_stopped",
                        "1 while attach has a problem, or does not report.",
                        report.problem() == null ? 0 : 1),
                gauge(
                        "attach_sending_lag_seconds",
                        "How far the peer is behind PostgreSQL.",
                        report.sendingLagSeconds()),
                gauge(
                        "attach_arrival_lag_seconds",
                        "How far PostgreSQL is behind the peer.",
                        report.arrivalLagSeconds()),
                gauge(
                        "attach_held",
                        "Commits that the peer refuses, and arrivals that PostgreSQL refuses.",
                        report.held()),
                gauge("attach_orphaned", "Updates in PostgreSQL that found their rows deleted.", report.orphaned()));
    }

    private static MetricSnapshot gauge(String name, String help, Number value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(point(Labels.EMPTY, value))
                .build();
    }

    private static MetricSnapshot ofLinks(
            String name, String help, Status status, ToDoubleFunction<Status.Link> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        status.links()
                .forEach(
                        link -> gauge.dataPoint(point(Labels.of("neighbour", link.peer()), value.applyAsDouble(link))));
        return gauge.build();
    }

    private static GaugeDataPointSnapshot point(Labels labels, Number value) {
        return GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build();
    }

    private static MetricSnapshot counter(String name, String help, LongAdder count) {
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value(count.doubleValue())
                        .build())
                .build();
    }

    private static MetricSnapshot timer(String name, String help, Meters.Timer timer) {
        return SummarySnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(SummaryDataPointSnapshot.builder()
                        .count(timer.count.sum())
                        .sum(timer.totalNs.doubleValue() / 1e9)
                        .build())
                .build();
    }
}
