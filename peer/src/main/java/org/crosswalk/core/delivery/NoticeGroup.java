package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The encoding of one message's notices. Most of them differ only in their row, so what they have in common is written once. */
final class NoticeGroup {
    private record Shape(
            int head,
            boolean isTested,
            List<Notice.Effect> effects,
            @Nullable Value placeholder) {
        void write(Encoder out) {
            out.number(head).flag(isTested).list(effects, effect -> {
                effect.route().write(out.signed(effect.kind()));
                out.tau(effect.repeated());
            });
            out.flag(placeholder != null);
            if (placeholder != null) {
                out.value(placeholder);
            }
        }

        static Shape read(int head, boolean isTested, Decoder in) {
            return new Shape(
                    head,
                    isTested,
                    in.list(() -> new Notice.Effect((int) in.signed(), Route.read(in), in.tau())),
                    in.flag() ? in.value() : null);
        }
    }

    private record Subject(int tag, Set<Integer> constants) {
        void write(Encoder out) {
            out.fixed32(tag).list(constants, out::fixed32);
        }

        static Subject read(Decoder in) {
            return new Subject(in.fixed32(), Set.copyOf(in.list(in::fixed32)));
        }
    }

    private final int from;
    private final int to;
    private final Tau insert;
    private final boolean isPutOff;
    private final List<Notice> notices = new ArrayList<>();

    private NoticeGroup(Decoder in, boolean isPutOff) {
        from = in.integer();
        to = in.integer();
        insert = in.tau();
        this.isPutOff = isPutOff;
    }

    /** The list that is written in full, as format 10 has them all, is left empty. */
    static byte[] write(int from, int to, Tau insert, Collection<Notice> notices) {
        Encoder out = new Encoder().number(from).number(to).tau(insert).number(0);
        Map<Shape, Integer> shapes = new HashMap<>();
        Map<Subject, Integer> subjects = new HashMap<>();
        Tau lastBirth = Tau.NONE;
        for (Notice notice : notices) {
            writeOnce(
                    new Shape(notice.head(), notice.isTested(), notice.effects(), notice.placeholder()),
                    shapes,
                    out,
                    Shape::write);
            writeOnce(new Subject(notice.subject(), notice.constants()), subjects, out, Subject::write);
            out.number(notice.edit()).tau(notice.birth(), lastBirth).fixed32(notice.key());
            lastBirth = notice.birth();
        }
        return out.toBytes();
    }

    /** Writes a part's number, and after a new number the part. */
    private static <T> void writeOnce(T part, Map<T, Integer> numbers, Encoder out, BiConsumer<T, Encoder> writer) {
        if (numbers.putIfAbsent(part, numbers.size()) instanceof Integer known) {
            out.number(known);
        } else {
            writer.accept(part, out.number(numbers.size() - 1));
        }
    }

    private static <T> T readOnce(List<T> known, Decoder in, Supplier<T> reader) {
        int number = in.integer();
        if (number == known.size()) {
            known.add(reader.get());
        }
        return known.get(number);
    }

    static List<Notice> read(Decoder in, boolean isPutOff) {
        NoticeGroup group = new NoticeGroup(in, isPutOff);
        for (int left = in.count(); left > 0; left--) {
            group.readInFull(in);
        }
        List<Shape> shapes = new ArrayList<>();
        List<Subject> subjects = new ArrayList<>();
        for (Tau birth = Tau.NONE; in.hasMore(); birth = group.notices.getLast().birth()) {
            Shape shape = readOnce(shapes, in, () -> Shape.read(in.integer(), in.flag(), in));
            group.add(shape, readOnce(subjects, in, () -> Subject.read(in)), in.integer(), in.tau(birth), in.fixed32());
        }
        return group.notices;
    }

    private void readInFull(Decoder in) {
        int head = in.integer();
        int edit = in.integer();
        Tau birth = in.tau();
        int key = in.fixed32();
        boolean isTested = in.flag();
        Subject subject = Subject.read(in);
        add(Shape.read(head, isTested, in), subject, edit, birth, key);
    }

    private void add(Shape shape, Subject subject, int edit, Tau birth, int key) {
        notices.add(new Notice(
                from,
                to,
                insert,
                shape.head,
                edit,
                birth,
                key,
                shape.isTested,
                subject.tag,
                subject.constants,
                shape.effects,
                shape.placeholder,
                isPutOff));
    }
}
