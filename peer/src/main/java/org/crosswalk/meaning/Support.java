package org.crosswalk.meaning;

import java.util.List;

/**
 * One way in which a row has come to be here.
 *
 * @param id the entry that it supports
 * @param root the transaction that entered the row at its origin, or last undid its delete; 0 if it was gathered
 * @param born for a row that was gathered, here or on its way: the transaction with which its present life began; else 0
 * @param arrived in an image: the transaction since which its entry has been here
 * @param route the tables that it has come through
 * @param homes the other ids that it has had, oldest first, and the parents that were read into it
 * @param depth how many rows were gathered or combined on its way
 * @param borrowed how many tables at the start of the route were those of the row from which it was gathered
 */
public record Support(long id, long root, long born, long arrived, Route route, List<Home> homes, int depth, long taint, int borrowed) {
    public Support(long id, long root, long born, long arrived, Route route, List<Home> homes, int depth, long taint) {
        this(id, root, born, arrived, route, homes, depth, taint, 0);
    }

    /**
     * The id that a row had in the tables of {@code route}, as far as no earlier home has them.
     *
     * @param via the head by which it left the last of them, or 0 for a parent
     * @param keyHash of its key there, if that head computes another; else 0
     */
    public record Home(long id, Route route, int via, int keyHash) {
        boolean isParent() {
            return via == 0;
        }
    }

    /** The row of that table which this one has come from, or was joined with; or null. */
    Home homeIn(int table, int presentTable) {
        boolean hasBeenThere = table == presentTable || route.has(table);
        for (int i = 0; i < homes.size(); i++) {
            if (homes.get(i).isParent() != hasBeenThere && homes.get(i).route.has(table)) {
                return homes.get(i);
            }
        }
        return hasBeenThere ? new Home(id, Route.EMPTY, -1, 0) : null;
    }

    /** Its id at its origin. */
    public long firstId() {
        for (int i = 0; i < homes.size(); i++) {
            if (!homes.get(i).isParent()) {
                return homes.get(i).id;
            }
        }
        return id;
    }

    public boolean isOwn() {
        return route == Route.EMPTY && root != 0;
    }

    Support living(long bornAt, long arrivedAt) {
        return new Support(id, root, bornAt, arrivedAt, route, homes, depth, taint, borrowed);
    }

    /** The best of one entry's supports comes first. */
    int compare(Support other) {
        int order = Long.bitCount(taint) - Long.bitCount(other.taint);
        return order != 0 ? order : depth != other.depth ? depth - other.depth : route.compare(other.route);
    }

    @Override
    public boolean equals(Object other) {
        return this == other || other instanceof Support s && id == s.id && root == s.root && born == s.born && arrived == s.arrived
                && route == s.route && depth == s.depth && taint == s.taint && borrowed == s.borrowed && homes.equals(s.homes);
    }

    @Override
    public int hashCode() {
        return (Long.hashCode(id + root + born + taint) * 31 + route.hashCode()) * 31 + depth + (homes.isEmpty() ? 0 : homes.hashCode());
    }
}
