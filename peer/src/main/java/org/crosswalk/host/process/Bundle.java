package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.People;
import org.crosswalk.host.credentials.PrivateFiles;

/** A network folder for one peer's machine: the definition that is in force, and that peer's secrets alone. */
public final class Bundle {
    private static final String BUNDLED = ".bundled";

    private Bundle() {}

    /** Fails unless a bundle can be made there. */
    public static void requireRoom(Path bundle) throws IOException {
        if (Files.exists(bundle, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(bundle + " exists already; name a new folder");
        }
        PrivateFiles.createSharedFolder(
                Objects.requireNonNull(bundle.toAbsolutePath().getParent()));
    }

    /** All of it is synced once this returns. */
    public static void write(Path network, String peer, Path bundle) throws IOException {
        requireRoom(bundle);
        Applied applied = new Applied(network);
        applied.copyTo(bundle);
        Credentials credentials = Credentials.of(network, peer);
        Path secrets = PrivateFiles.createFolder(Credentials.of(bundle, peer).folder());
        // Whoever was removed in an earlier bundle, or will be here while the peer runs, must not come back with this
        // one.
        boolean takesPeople = !wasGiven(network, peer)
                && !Files.exists(credentials.folder().resolve(BUNDLED))
                && !applied.isRunning(peer);
        try (Stream<Path> files = Files.list(credentials.folder())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (!file.getFileName().toString().startsWith(".") && !file.endsWith(People.FILE)) {
                    PrivateFiles.sync(Files.copy(file, secrets.resolve(file.getFileName())));
                }
            }
        }
        PrivateFiles.sync(secrets);
        if (takesPeople) {
            new People(credentials).lendTo(Credentials.of(bundle, peer));
        }
        PrivateFiles.write(
                credentials.folder().resolve(BUNDLED),
                "This peer has had a bundle, so a further one takes no people along.\n");
        // The peer will mark only its own copy. A later bundle, for a machine that was lost, has to say that it has
        // run.
        credentials.markAsRun();
        if (!applied.isRunning(peer)) {
            PrivateFiles.write(
                    mark(network, peer),
                    "This peer runs from a bundle, so 'up' starts it here only if --only names it.\n");
        }
    }

    /**
     * Whether the peer has been given a bundle since it last ran from this folder. Earlier releases left no mark of that, but a
     * peer that has run and has left no trace here has run elsewhere.
     *
     * @param data the peer's data folder on this machine
     */
    public static boolean isElsewhere(Path network, String peer, Path data) {
        return wasGiven(network, peer)
                || (Issuer.hasAuthority(network)
                        && Credentials.of(network, peer).hasRunBefore()
                        && !new Applied(network).hasRunHere(peer)
                        && !Files.exists(data));
    }

    /** Whether a bundle has the peer's people. The mark also gets into a bundle, with a copy of new credentials. */
    public static boolean hasThePeople(Path network, String peer) {
        return wasGiven(network, peer) && Issuer.hasAuthority(network);
    }

    /** Before a peer's credentials are copied to its bundle. Earlier releases have left the people of long ago among them. */
    public static void dropOutdatedPeople(Path network, String peer) throws IOException {
        if (hasThePeople(network, peer)) {
            Files.deleteIfExists(Credentials.of(network, peer).folder().resolve(People.FILE));
        }
    }

    /** Whether this folder has the mark of that. */
    private static boolean wasGiven(Path network, String peer) {
        return Files.exists(mark(network, peer));
    }

    static void noteRunningHere(Path network, String peer) throws IOException {
        if (wasGiven(network, peer)
                && Files.isWritable(Credentials.of(network, peer).folder())) {
            Files.delete(mark(network, peer));
        }
    }

    private static Path mark(Path network, String peer) {
        return Credentials.of(network, peer).folder().resolve(".elsewhere");
    }
}
