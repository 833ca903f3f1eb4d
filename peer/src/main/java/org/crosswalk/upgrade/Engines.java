package org.crosswalk.upgrade;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosswalk.core.aliases.AliasEngine;
import org.crosswalk.core.aliases.AlteredEngine;
import org.crosswalk.core.boundary.Coroutine;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.recovery.Legacy;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.network.Network;
import org.crosswalk.upgrade.picture.Picture;
import org.crosswalk.upgrade.picture.PictureEngine;
import org.crosswalk.upgrade.picture.Renumbering;

/** Opens a peer's engine with all that it needs for what earlier releases have left, here and at its neighbours. */
public final class Engines {
    private Engines() {}

    /** A store with a picture shows that, until it {@linkplain Picture#hasServed has served} and is dropped. */
    public static Engine open(
            Network network, Identity identity, Store store, Limits limits, Function<Runnable, Coroutine> coroutines) {
        return AlteredEngine.open(
                network, identity.name(), stored -> openStored(stored, identity, store, limits, coroutines));
    }

    private static Engine openStored(
            Network network, Identity identity, Store store, Limits limits, Function<Runnable, Coroutine> coroutines) {
        Supplier<PeerEngine> core = () -> new PeerEngine(network, identity, store, limits, coroutines, Remains::new);
        if (!Picture.isIn(store)) {
            return AliasEngine.around(core.get(), store);
        }
        Renumbering.follow(network, identity, store, (plan, batch) -> new Remains(plan, batch).completeLog());
        return new PictureEngine(network, identity, store, core);
    }

    private static final class Remains implements Legacy {
        private final Plan plan;
        private final Batch batch;
        private final Optional<Picture> picture;

        Remains(Plan plan, Batch batch) {
            this.plan = plan;
            this.batch = batch;
            picture = Picture.in(plan, batch);
        }

        @Override
        public boolean hasPicture() {
            return picture.isPresent();
        }

        @Override
        public boolean isWholeStore() {
            return picture.filter(Picture::standsInForLaptops).isPresent();
        }

        /** A repair that is cut short gets all old deposits back again, but the conversion's pages would be gone. */
        @Override
        public void completeLog() {
            new OldLog(plan, batch).translateMissing();
            picture.ifPresent(any -> any.standIns().logThoseOfRetiredPeers());
            picture.ifPresentOrElse(Picture::logTyped, () -> Chunks.clear(batch, Space.OLD_PAGE.key()));
        }

        @Override
        public Supplier<List<Change>> standIns() {
            return picture.filter(Picture::standsInForLaptops)
                    .map(whole -> whole.standIns().ofLaptops())
                    .orElse(List::of);
        }
    }
}
