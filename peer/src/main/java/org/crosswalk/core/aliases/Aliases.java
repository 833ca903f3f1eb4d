package org.crosswalk.core.aliases;

import java.util.List;
import java.util.regex.Pattern;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** The stored names under which some of the core's placeholders show. */
public final class Aliases {
    /** The core's placeholder: its alias. */
    private static final char SHOWN = 's';
    /** An alias: the core's placeholder. */
    private static final char MEANT = 'm';

    private static final Pattern IN_TEXT = Pattern.compile("placeholder (\\p{XDigit}{32})");

    private final Batch batch;

    public Aliases(Batch batch) {
        this.batch = batch;
    }

    public boolean areAny() {
        return batch.get(Space.ALIAS.key()) != null;
    }

    /** Does nothing if either is taken. Should the core ever use the alias for something else, that shows under a spare name. */
    public void add(Value.Placeholder meant, Value.Placeholder alias) {
        Value known = shown(meant);
        if (meant.equals(alias)
                || !meant(alias).equals(alias)
                || !(known.equals(meant) || known.equals(spare(meant)))) {
            return;
        }
        batch.put(Space.ALIAS.key(), Batch.NOTHING);
        put(meant, alias);
        if (shown(alias).equals(alias)) {
            put(alias, spare(alias));
        }
    }

    public Value shown(Value value) {
        return lookUp(SHOWN, value);
    }

    public List<Value> shown(List<Value> values) {
        return values.stream().map(this::shown).toList();
    }

    public Step.Change shown(Step.Change change) {
        return new Step.Change(change.table(), shown(change.key()), change.row() == null ? null : shown(change.row()));
    }

    /** For a message. */
    String shown(String text) {
        return IN_TEXT.matcher(text).replaceAll(name -> Values.text(shown(Values.placeholder(name.group(1)))));
    }

    Value meant(Value value) {
        return lookUp(MEANT, value);
    }

    public List<Value> meant(List<Value> values) {
        return values.stream().map(this::meant).toList();
    }

    private static Value spare(Value.Placeholder name) {
        return new Value.Placeholder(~name.high(), name.low());
    }

    private void put(Value meant, Value alias) {
        batch.put(key(SHOWN, meant), new Encoder().value(alias));
        batch.put(key(MEANT, alias), new Encoder().value(meant));
    }

    private Value lookUp(char way, Value value) {
        return value instanceof Value.Placeholder && batch.get(key(way, value)) instanceof byte[] record
                ? new Decoder(record).value()
                : value;
    }

    private static Encoder key(char way, Value value) {
        return Space.ALIAS.key().octet(way).value(value);
    }
}
