package org.crosswalk.meaning;

import org.crosswalk.meaning.Reading.Identity;
import org.crosswalk.meaning.Support.Home;
import org.crosswalk.value.Value;

/** Which entry of the target one support of a match speaks to, and whether it states that row or only patches it. */
record Address(Way way, long id, boolean isStopped) {
    /** So many rows may be gathered from each other round a cycle. That ends recursion, and the support of a closure by itself. */
    static final int MOST_DEPTH = 32;

    enum Way {
        /** A statement under the anchor's identity. */
        ONWARD,
        /** A statement under an identity that is made from its key. */
        BY_KEY,
        /** A statement beside the row that it came from, as an oral mark beside a written one. It needs a value that is news. */
        BESIDE,
        /** A patch of the row that it came from. */
        HOME,
        NOWHERE
    }

    private static final Address STOPPED = new Address(Way.NOWHERE, 0, true);

    static Address of(Reading head, Match match, Support speaker) {
        Home home = head.homeOf(speaker);
        if (head.identity == Identity.INHERITED && home == null) {
            return inherited(Way.ONWARD, head, speaker);
        }
        Translation stated = new Translation(head, match, speaker, Way.BY_KEY);
        if (head.identity == Identity.INHERITED) {
            return returning(head, match, speaker, home, stated);
        }
        // A parent that is gathered from a child whose key for it was read at the target is that parent, and needs no support.
        boolean isBack = head.identity == Identity.GATHERED && (home != null || speaker.route().hasAnyOf(head.firstTargetTable, head.endOfTargetTables));
        boolean isBare = head.descent.inventions.idOf(head.descent.position) == null;
        for (Recipe recipe : head.recipes) {
            isBack = isBack && (!recipe.isIdentifying || recipe.isFixed() || stated.wasReadThere(recipe));
            isBare &= recipe.isIdentifying;
        }
        if (isBack && (home != null || isBare)) {
            return new Address(home != null ? Way.HOME : Way.NOWHERE, home != null ? home.id() : 0, false);
        }
        return byKey(head, match, speaker, stated);
    }

    private static Address inherited(Way way, Reading head, Support speaker) {
        return new Address(way, head.variant == 0 && way == Way.ONWARD ? speaker.id() : Ids.mix(speaker.id(), head.variant), false);
    }

    /** A row goes home whatever key is computed for it. But a key that was inserted in other cells means another row. */
    private static Address returning(Reading head, Match match, Support speaker, Home home, Translation stated) {
        boolean leftFromThere = home.via() > 0 && home.route().lastTable() == head.descent.table;
        if (head.contradicts(home)) {
            return inherited(Way.BESIDE, head, speaker);
        }
        for (Recipe recipe : head.recipes) {
            if (recipe.isIdentifying && !recipe.isFixed() && !stated.wasReadThere(recipe)) {
                Cell source = stated.source(recipe);
                if (home.isParent() && !source.isInsert()) {
                    return inherited(Way.ONWARD, head, speaker);
                } else if (home.isParent() || !source.isInsert() || recipe.isId && head.copiesIds) {
                    continue;
                } else if (source.kind() == Cell.Kind.PLACEHOLDER) {
                    return STOPPED;
                } else if (source.kind() == Cell.Kind.ENTERED
                        && (source.route().has(head.descent.table) || !recipe.inputs[0].isName() && recipe.inputs[0].choosers().length > 0)) {
                    return byKey(head, match, speaker, stated);
                }
            }
        }
        boolean isComparable = home.via() < 0 ? head.computesKey : leftFromThere && home.keyHash() != 0 && head.descent.inventions.ids.isEmpty();
        return new Address(Way.HOME, home.id(), isComparable && !match.hasLeft() && home.keyHash() != stated.keyHash());
    }

    private static Address byKey(Reading head, Match match, Support speaker, Translation stated) {
        int depth = depth(head, match);
        if (depth > MOST_DEPTH || head.descent.isNameless && depth > 1) {
            return STOPPED;
        }
        long id = head.descent.table;
        for (Recipe recipe : head.recipes) {
            if (recipe.isIdentifying && recipe.sort != Recipe.Sort.UNKNOWN) {
                Value value = Cell.valueOf(stated.cell(recipe));
                id += value instanceof Value.Null ? speaker.id() : Ids.mix(recipe.place, value);
            }
        }
        for (int a = 0; head.descent.isNameless && a < match.rows().length; a++) {
            id = Ids.mix(id + head.descent.id, match.rows()[a].id());
        }
        return new Address(Way.BY_KEY, Ids.mix(id, 1), false);
    }

    /** Of a row that goes by its key: on a cycle of mappings, one more than that of the rows that it is made from. */
    static int depth(Reading head, Match match) {
        int most = 0;
        for (int a = 0; a < match.rows().length && head.isRecursive; a++) {
            if (a == head.roles.anchor || head.identity == Identity.COMBINED) {
                int least = Integer.MAX_VALUE;
                for (Support support : match.rows()[a].supports()) {
                    least = Math.min(least, support.depth());
                }
                most = Math.max(most, least + 1);
            }
        }
        return most;
    }
}
