package org.crosswalk.lab.week;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.lab.costs.Bench;

/** The examiners' laptops of a counted week. They are away, except that each comes once during the run with a sheet of grades. */
final class Examiners {
    static final int MOST = 30_000;

    /** Above those of 3,000 campuses. */
    private static final int FIRST_PORT = 30_000;

    private static final int STAY_MS = 1_000;

    final List<Examiner> all;
    private int come;
    private int gone;

    /** They are dealt in turn to the campuses that can be dialled. */
    Examiners(Consortium consortium, int count) {
        int campuses = consortium.size() - 1;
        all = IntStream.range(0, count)
                .mapToObj(next -> new Examiner(consortium.campus(next % campuses), next / campuses))
                .toList();
    }

    void addTo(Path folder) throws IOException {
        Sources campuses = Sources.of(folder);
        for (int next = 0; next < all.size(); next++) {
            for (Map.Entry<String, String> file :
                    all.get(next).files(campuses, FIRST_PORT + next).entrySet()) {
                Path path = folder.resolve(file.getKey());
                Files.createDirectories(requireNonNull(path.getParent()));
                Files.writeString(path, file.getValue());
            }
        }
    }

    void setOnline(Bench bench, boolean isOnline) {
        all.forEach(examiner -> bench.setOnline(examiner.name(), isOnline));
        bench.settle();
    }

    /** Lets those come and go whose time it is, evenly over the run. Each is given to {@code editor} just before it comes. */
    void follow(Bench bench, long passedMs, long runMs, Consumer<Examiner> editor) {
        for (; come < all.size() && come * runMs <= passedMs * all.size(); come++) {
            editor.accept(all.get(come));
            bench.setOnline(all.get(come).name(), true);
        }
        for (; gone < come && gone * runMs <= (passedMs - STAY_MS) * all.size(); gone++) {
            bench.setOnline(all.get(gone).name(), false);
        }
    }
}
