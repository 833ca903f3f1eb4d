package org.crosswalk.host.definition;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file, whose wrong keys and values are reported with their lines. */
record TomlSection(TomlTable table, String title, Problems problems) {
    Set<String> keys() {
        return table.keySet();
    }

    int line(String key) {
        TomlPosition position = table.inputPositionOf(List.of(key));
        return position == null ? 1 : position.line();
    }

    void allowOnly(String... allowed) {
        for (String key : keys()) {
            if (!List.of(allowed).contains(key)) {
                String place = title.isEmpty() ? "" : " in [" + title + "]";
                problems.add(Mistake.unknown(line(key), "key", key, place, List.of(allowed)));
            }
        }
    }

    /** The key's value, if it has one of this type. {@code wanted} describes the type to someone who gave another. */
    private <T> Optional<T> value(String key, Class<T> type, String wanted) {
        Object value = table.get(List.of(key));
        if (value != null && !type.isInstance(value)) {
            problems.add(new Mistake(line(key), path(key) + " must be " + wanted));
            return Optional.empty();
        }
        return Optional.ofNullable(type.cast(value));
    }

    <T> void with(String key, Class<T> type, String wanted, Consumer<T> reader) {
        value(key, type, wanted).ifPresent(value -> problems.attempt(() -> reader.accept(value)));
    }

    Optional<TomlSection> section(String key) {
        return value(key, TomlTable.class, "a table").map(inner -> new TomlSection(inner, path(key), problems));
    }

    void withSection(String key, Consumer<TomlSection> reader) {
        section(key).ifPresent(inner -> problems.attempt(() -> reader.accept(inner)));
    }

    void withEachName(String key, Consumer<String> reader) {
        withEach(key, "a list of names, such as [\"north\"]", reader);
    }

    void withEach(String key, String wanted, Consumer<String> reader) {
        with(key, TomlArray.class, wanted, list -> {
            for (Object item : list.toList()) {
                if (!(item instanceof String name)) {
                    throw new Mistake(line(key), path(key) + " must be " + wanted);
                }
                problems.attempt(() -> reader.accept(name));
            }
        });
    }

    private String path(String key) {
        return title.isEmpty() ? key : title + "." + key;
    }
}
