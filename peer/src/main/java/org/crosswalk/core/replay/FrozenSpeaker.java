package org.crosswalk.core.replay;

import java.util.Base64;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;

/** What is {@link Frozen} of one speaker, as the log has it. A later entry replaces an earlier one. */
public record FrozenSpeaker(int table, List<Value> key, boolean isLocal, List<Frozen> parts) {
    /** Takes a change that {@link Change#isFrozenSpeaker}. */
    public static FrozenSpeaker of(Change logged) {
        Decoder in = new Decoder(Base64.getDecoder().decode(((Value.Text) logged.row.getFirst()).value()));
        return new FrozenSpeaker(in.integer(), in.values(), in.flag(), in.list(() -> Frozen.read(in)));
    }

    Change toLog(Plan plan) {
        Encoder out = new Encoder().number(table).values(key).flag(isLocal);
        out.list(parts, part -> part.write(out));
        return Change.frozenSpeaker(plan, new Value.Text(Base64.getEncoder().encodeToString(out.toBytes())));
    }
}
