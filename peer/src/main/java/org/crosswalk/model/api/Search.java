package org.crosswalk.model.api;

/** A question that may have to read very many rows. It is used on its engine's thread, and the engine may take turns between its steps. */
public interface Search<T> {
    /** Reads about one more row. Returns false if none was left. */
    boolean advance();

    /** Once it has ended. */
    T result();
}
