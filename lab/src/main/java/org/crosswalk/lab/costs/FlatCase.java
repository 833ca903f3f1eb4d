package org.crosswalk.lab.costs;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** Work whose cost must not grow with what has come before it. Unless a case says otherwise, all exams are of the course 1. */
enum FlatCase {
    UPDATES {
        @Override
        void play(FlatRun run) {
            run.series("an update of one row", i -> run.commit("a", run.put("a", "exam", 1, 1, i)));
            run.expect("c", "exam", 1, 0);
        }
    },
    AWAY {
        @Override
        void play(FlatRun run) {
            run.takeAway("c");
            run.series("an update of one row, with c away", i -> run.commit("a", run.put("a", "exam", 1, 1, i)));
            run.measure("each of those when c returns", run.size, () -> run.bringBack("c"));
            run.expect("c", "exam", 1, 0);
        }
    },
    WAITING {
        @Override
        void play(FlatRun run) {
            run.takeAway("b");
            run.series(
                    "an update of one row that waits at c for b",
                    i -> run.commit("a", run.put("a", "exam", 1, 1, i), run.put("a", "note", 1, i)));
            run.expect("c", "exam", 0, run.size);
            run.measure("each of those when b returns", run.size, () -> run.bringBack("b"));
            run.expect("c", "exam", 1, 0);
        }
    },
    COURSE {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", -1, 1, 7));
            run.series("an exam of one course", i -> run.commit("a", run.put("a", "exam", i, 1, 7)));
            run.expect("c", "exam", run.size + 1, 0);
            deleteExams(run);
            run.expect("c", "exam", 1, 0);
        }
    },
    COURSE_AWAY {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", -1, 1, 7));
            loadExams(run);
            run.takeAway("c");
            deleteExams(run);
            run.measure("each of those when c returns", run.size, () -> run.bringBack("c"));
            run.expect("c", "exam", 1, 0);
        }
    },
    HOLDS_AWAY {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", -1, 1, 7));
            run.takeAway("laptop");
            run.series("a standing hold, with the laptop away", i -> run.commit("a", run.put("a", "exam", i, 1, -1)));
            run.expect("c", "exam", 1, run.size);
        }
    },
    BACKLOG {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", run.size, 1, 7));
            run.takeAway("laptop");
            for (int i = 0; i < run.size; i++) {
                // Every fourth edit deletes an earlier exam of the laptop's.
                run.commit(
                        "laptop",
                        i % 4 == 3
                                ? run.delete("laptop", "exam", -(i / 8 * 4 + i / 4 % 2) - 1, 1)
                                : run.put("laptop", "exam", -i - 1, 1, 7));
                run.commit("a", run.put("a", "exam", i, 1, 7));
            }
            run.measure("an edit of a laptop's backlog", run.size, () -> run.bringBack("laptop"));
            run.expect("c", "exam", 2 * run.size - run.size / 4 * 2 + 1, 0);
        }
    },
    HOLDS {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", -1, 1, 7));
            run.series("a standing hold in one course", i -> run.commit("a", run.put("a", "exam", i, 1, -1)));
            run.expect("c", "exam", 1, run.size);
            List<Integer> order = run.shuffled();
            run.measure(
                    "lifting each, in random order",
                    run.size,
                    () -> order.forEach(student -> run.commit("a", run.put("a", "exam", student, 1, 1))));
            run.expect("c", "exam", run.size + 1, 0);
        }
    },
    ALL_HELD {
        @Override
        void play(FlatRun run) {
            run.series(
                    "a standing hold in a course whose exams are all held",
                    i -> run.commit("a", run.put("a", "exam", i, 1, -1)));
            run.expect("c", "exam", 0, run.size);
        }
    },
    FANOUT {
        @Override
        void play(FlatRun run) {
            loadExams(run);
            run.measure(
                    "each exam of a course whose credits change",
                    run.size,
                    () -> run.commit("a", run.put("a", "course", 1, 6)));
            run.measure(
                    "each exam of a course that gets a real id",
                    run.size,
                    () -> run.commit("b", run.put("b", "course", 77, 1)));
            run.expect("c", "exam", run.size, 0);
        }
    },
    GATHERED(FlatNetworks::gathering) {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", -1, 1, 7, 5));
            run.series("a flat exam of one gathered course", i -> run.commit("a", run.put("a", "exam", i, 1, 7, 5)));
            run.expect("b", "exam", run.size + 1, 0);
            deleteExams(run);
            run.expect("b", "exam", 1, 0);
        }
    },
    NAMED(FlatNetworks::gathering) {
        @Override
        void play(FlatRun run) {
            run.commit("b", run.put("b", "course", 77, 1, 5));
            run.load("b", student -> run.put("b", "exam", student, 77, 7));
            run.measure(
                    "the first correction that comes home to a numbered course",
                    1,
                    () -> run.commit("a", run.set("a", "exam", "grade", 8, 0, 1)));
            run.expect("a", "exam", run.size, 0);
        }
    },
    JOINS(FlatNetworks::joins) {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "term", 1, 5, 0));
            run.series(
                    "a mark, a person and her card, joined in four ways",
                    i -> run.commit(
                            "a",
                            run.put("a", "mark", i, 1, i + 1),
                            run.put("a", "person", 1, i, i),
                            run.put("a", "card", i, i)));
            run.measure(
                    "an update of a column of their term that no mapping reads",
                    1,
                    () -> run.commit("a", run.set("a", "term", "unread", 1, 1)));
            run.expect("b", "found", 5 * run.size - 4, 0);
        }
    },
    INHERITED(FlatNetworks::inheriting) {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "course", 1, 5));
            run.series(
                    "an exam that carries its course's credits into another course",
                    i -> run.commit("a", run.put("a", "exam", i, 1, 7)));
            run.commit("a", run.set("a", "course", "credits", 6, 1));
            run.series(
                    "the same after an update of the credits",
                    i -> run.commit("a", run.put("a", "exam", -i - 1, 1, 7)));
            run.expect("d", "exam", 2 * run.size, 0);
        }
    },
    UNREAD(FlatNetworks::inheriting) {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "course", 1, 5));
            loadExams(run);
            run.measure(
                    "an update of a column that a mapping reads, but none of the course's exams",
                    1,
                    () -> run.commit("a", run.set("a", "course", "room", 1, 1)));
            run.expect("m", "exam", run.size, 0);
        }
    },
    BLANKS(FlatNetworks::blanks) {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "course", 1, 5));
            run.series(
                    "an exam whose credits are unknown where they are gathered from",
                    i -> run.commit("a", run.put("a", "exam", i, 1, 7)));
            run.expect("d", "exam", run.size, 0);
        }
    },
    ROUTES(() -> FlatNetworks.routes(FlatCase.FEW)) {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "course", 1, 5));
            loadExams(run);
            run.measure(
                    "an exam that brings its course by one more route",
                    FEW,
                    () -> IntStream.rangeClosed(1, FEW)
                            .forEach(grade -> run.commit("a", run.put("a", "exam", -grade, 1, grade))));
            run.expect("e", "exam", run.size + FEW, 0);
        }
    },
    HOMES(FlatNetworks::homes) {
        @Override
        void play(FlatRun run) {
            run.series(
                    "a numbered student with an exam of one gathered course",
                    i -> run.commit("x", run.put("x", "student", i, i), run.put("x", "exam", i, 1, 7)));
            run.expect("c", "exam", run.size, 0);
        }
    },
    LATE {
        @Override
        void play(FlatRun run) {
            run.commit("a", run.put("a", "exam", 1, 1, 0));
            run.takeAway("laptop");
            run.commit("laptop", run.put("laptop", "exam", 1, 1, 7));
            IntStream.range(0, run.size).forEach(i -> run.commit("a", run.put("a", "exam", 1, 1, i)));
            run.measure("a correction that is older than all updates of its row", 1, () -> run.bringBack("laptop"));
            run.expect("c", "exam", 1, 0);
        }
    },
    ENDING {
        @Override
        void play(FlatRun run) {
            loadExams(run);
            run.load("a", student -> run.delete("a", "exam", student, 1));
            run.measure("an exam that comes and goes, in a course whose others have gone", 1, () -> {
                run.commit("a", run.put("a", "exam", -1, 1, 7));
                run.commit("a", run.delete("a", "exam", -1, 1));
            });
            run.expect("c", "course", 0, 0);
        }
    },
    DISTINCT(FlatNetworks::gathering) {
        @Override
        void play(FlatRun run) {
            run.load("a", student -> run.put("a", "exam", student, 1, 7, 5));
            run.series(
                    "an update of the credits on one more flat exam of a gathered course",
                    i -> run.commit("a", run.set("a", "exam", "credits", 6, i, 1)));
            run.expect("b", "exam", run.size, 0);
        }
    };

    /** Work may cost so many times as much at the larger size. */
    static final int MOST_GROWTH = 3;

    private static final int FEW = 5;

    @SuppressWarnings("ImmutableEnumChecker") // Each makes a new network, and has no state.
    private final @Nullable Supplier<Network> network;

    FlatCase() {
        this(null);
    }

    FlatCase(@Nullable Supplier<Network> network) {
        this.network = network;
    }

    abstract void play(FlatRun run);

    /** A case without a network of its own runs on the ring, where a has entered the course. */
    List<FlatRun.Measure> measure(int size) {
        FlatRun run = new FlatRun(network == null ? FlatNetworks.ring() : network.get(), size);
        if (network == null) {
            run.commit("a", run.put("a", "course", 1, 5));
        }
        play(run);
        return run.measures();
    }

    private static void loadExams(FlatRun run) {
        run.load("a", student -> run.put("a", "exam", student, 1, 0));
    }

    private static void deleteExams(FlatRun run) {
        List<Integer> order = run.shuffled();
        run.series(
                "the delete of one, in random order", i -> run.commit("a", run.delete("a", "exam", order.get(i), 1)));
    }
}
