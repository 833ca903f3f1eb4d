package org.crosswalk.upgrade.picture;

import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.jspecify.annotations.Nullable;

/** The picture's single numbers, in one record. */
public final class PictureState {
    /** What the earlier release's store was. Stored by name. */
    public enum Source {
        /** The one that the peer last ran on. */
        WHOLE,
        /** A backup or an old copy, which has met no neighbour since. Its log may end early. */
        RESTORED,
        /** Such a one that has met a neighbour. Its rows no longer show. */
        OUTDATED,
        /** One that was recovering, and had no rows. */
        RECOVERING
    }

    /** Each follows the one before. Stored by name. */
    enum Stage {
        REPAIRING,
        /** The core has been ready, and may have met its laptops. */
        COMPARING,
        /** The changed rows are listed. */
        DONE
    }

    Source source;
    Stage stage = Stage.REPAIRING;
    /** Of the latest transaction that was typed on the picture. */
    long clock;
    /** How many own transactions no other peer has. */
    long onOneDisk;

    long series;
    long lastStep;
    long forgottenSteps;
    long placeholders;
    long holds;
    /** The fingerprint of the definition that its rows were last checked under, and whether they break a constraint of that. */
    long checkedDefinition;

    boolean breaksARule;

    PictureState(Source source) {
        this.source = source;
    }

    /** Null for a store without a picture. */
    static @Nullable PictureState read(Batch batch) {
        if (!(batch.get(PictureSpace.STATE.key()) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        PictureState state = new PictureState(Source.valueOf(in.text()));
        state.stage = Stage.valueOf(in.text());
        state.clock = in.number();
        state.onOneDisk = in.number();
        state.series = in.number();
        state.lastStep = in.number();
        state.forgottenSteps = in.number();
        state.placeholders = in.number();
        state.holds = in.number();
        state.checkedDefinition = in.fixed64();
        state.breaksARule = in.flag();
        return state;
    }

    void save(Batch batch) {
        batch.put(
                PictureSpace.STATE.key(),
                new Encoder()
                        .text(source.name())
                        .text(stage.name())
                        .number(clock)
                        .number(onOneDisk)
                        .number(series)
                        .number(lastStep)
                        .number(forgottenSteps)
                        .number(placeholders)
                        .number(holds)
                        .fixed64(checkedDefinition)
                        .flag(breaksARule));
    }

    boolean shows() {
        return isUpToDate() && !breaksARule;
    }

    /** As far as this peer knows. */
    boolean isUpToDate() {
        return source == Source.WHOLE || source == Source.RESTORED;
    }

    /** Whether the repair does without this peer's laptops. They may keep what any other store lacks. */
    boolean standsInForLaptops() {
        return source == Source.WHOLE && stage == Stage.REPAIRING;
    }
}
