package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;

/** Adverts and news for one row. */
public record Delivery(RowId row, List<Advert> adverts, Collection<News> news) {
    Delivery(RowId row) {
        this(row, new ArrayList<>(4), new LinkedHashSet<>());
    }

    public void forEachGate(Consumer<Gate> action) {
        adverts.forEach(advert -> action.accept(advert.gate));
        news.forEach(item -> action.accept(item.gate()));
    }
}
