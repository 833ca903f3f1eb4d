package org.crosswalk.lab.week;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;

/** The evidence of an audit, in files of one line for each item. Times are milliseconds since the load began. */
record RecordFolder(Path folder, long startNanos) {
    void write(List<Transaction> sent) throws IOException {
        try (Writer out = open("sent")) {
            for (Transaction transaction : sent) {
                Transaction.Answer answer = transaction.answer;
                out.write("%s due %d answered %d %s%n"
                        .formatted(
                                answer == null ? "unanswered" : answer.transaction() + " " + answer.stamp(),
                                ms(transaction.dueNanos),
                                answer == null ? -1 : ms(transaction.answeredNanos),
                                Peers.JSON.writeValueAsString(transaction.edits)));
            }
        }
    }

    void write(Dossier dossier) throws IOException {
        try (Writer out = open(dossier.campus.name())) {
            int number = 0;
            for (Dossier.Event event : dossier.events()) {
                out.write("%d %d %s%n".formatted(++number, ms(event.nanos()), new String(event.json(), UTF_8).strip()));
            }
        }
    }

    void write(Collection<Breach> breaches) throws IOException {
        try (Writer out = open("breaches")) {
            for (Breach breach : breaches) {
                out.write("%s %s%n".formatted(breach.kind(), breach.evidence()));
            }
        }
    }

    private long ms(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos - startNanos);
    }

    private Writer open(String name) throws IOException {
        Path file = Files.createDirectories(folder).resolve(name + ".gz");
        return new BufferedWriter(new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8));
    }
}
