package org.crosswalk.model.value;

/** A {@link Value}, or what stands for one that is not in the heap. Equal values have the same hash code in either form. */
public interface Content {
    Value read();
}
