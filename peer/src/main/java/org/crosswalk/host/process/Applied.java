package org.crosswalk.host.process;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.core.program.Findings;
import org.crosswalk.core.program.InventedIds;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the definition that a network folder last put into force. Peers run the copy and not the folder, so
 * neither a running one nor one that starts again ever sees an edit that is half made, or only previewed.
 */
public record Applied(Path folder) {
    private static final Pattern SCHEMA = Pattern.compile("peers/([^/]+)/schema\\.sql");

    /** That of the files in force. Empty if no definition has been applied. */
    public String digest() throws IOException {
        return version().replaceFirst(" .*", "");
    }

    /** The digest and, after an edition, its clock. Files that were changed and changed back differ in that. */
    public String version() throws IOException {
        return new AppliedFile(file()).version();
    }

    public Sources sources() throws IOException {
        return record().editions().last();
    }

    /** What is in force, with its editions. */
    public Network network() throws IOException {
        return compiled().network();
    }

    Compiled compiled() throws IOException {
        return compiledFiles().findOrMake(version(), () -> compile(record()));
    }

    /** What a peer last ran from this folder, if that is still kept. Else the present one. */
    Compiled lastRunBy(String peer, Compiled present) throws IOException {
        return Optional.ofNullable(receipt(peer))
                .map(UptakeReceipt::running)
                .filter(version -> !version.equals(present.version()))
                .flatMap(compiledFiles()::find)
                .orElse(present);
    }

    private Compiled compile(AppliedFile.Contents contents) {
        try {
            dropUnneededCompiled();
        } catch (IOException _) {
            // A peer's user may not see the others' receipts. The files then only take room.
        }
        return Compiled.of(contents.version(), contents.editions().network());
    }

    /** A peer needs the definition that it last ran once more, to see what has changed for it. */
    private void dropUnneededCompiled() throws IOException {
        Set<String> needed = new HashSet<>(Set.of(version()));
        for (String peer : Credentials.holdersIn(folder)) {
            if (receipt(peer) instanceof UptakeReceipt receipt) {
                needed.add(receipt.running());
            }
        }
        compiledFiles().keepOnly(needed);
    }

    private CompiledFiles compiledFiles() {
        return new CompiledFiles(folder.resolve(".compiled"));
    }

    AppliedFile.Contents record() throws IOException {
        return new AppliedFile(file()).read();
    }

    /** The definition that was last applied, or the folder's own if none has been. */
    public Network inForce(Supplier<Network> inFolder) throws IOException {
        return digest().isEmpty() ? inFolder.get() : network();
    }

    /** The folder's own files, without editions. While they are those in force, they need not be parsed. */
    public Network inFolder() {
        try {
            if (compiledFiles().find(version()).orElse(null) instanceof Compiled found
                    && Sources.areIn(folder, digest())) {
                Network inForce = found.network();
                return inForce.edition() == null ? inForce : new Network(inForce.peers(), inForce.mappings());
            }
        } catch (IOException _) {
            // A damaged record is for the commands to report that need it.
        }
        return NetworkReader.read(folder);
    }

    /** Whoever changes what is in force does so under this lock, from the first look at it. */
    public <T> T exclusively(PrivateFiles.Change<T> change) throws IOException {
        return PrivateFiles.underLock(folder, change);
    }

    /**
     * Puts files into force in place of those with this digest. If they are the same, peers that have failed to take them up try again.
     *
     * @param keepsRows whether what has come from the peers and by the mappings that go is to stay
     */
    public void replace(String digest, Sources sources, boolean keepsRows) throws IOException {
        exclusively(() -> {
            if (!digest().equals(digest)) {
                throw new IOException(
                        "nothing was changed, since another command has just changed the definition; try again");
            }
            put(sources, hasAnyRun() || lacksSecrets(), keepsRows);
            return true;
        });
    }

    /** When it was last put into force. */
    FileTime time() throws IOException {
        return Files.getLastModifiedTime(file());
    }

    /** Whether a running peer has yet to say what has come of the last {@link #update} or {@link #replace}. */
    public boolean isAwaited(String peer) throws IOException {
        UptakeReceipt receipt = receipt(peer);
        return receipt != null
                && receipt.isOfLiveProcess()
                && !receipt.isOfAnotherFolderThan(folder)
                && (!receipt.version().equals(version())
                        || (!receipt.problem().isEmpty()
                                && Files.getLastModifiedTime(receiptFile(peer)).compareTo(time()) < 0));
    }

    /** Puts the folder's files into force, unless they are already. They are synced first, lest a power cut leave them as an edit. */
    public void update(Sources sources) throws IOException {
        update(sources, hasAnyRun() || lacksSecrets());
    }

    /** The same for a network that is about to run for the first time, or afresh, and so has no past. */
    void begin(Sources sources) throws IOException {
        update(sources, false);
    }

    private void update(Sources sources, boolean keepsPast) throws IOException {
        if (!digest().equals(sources.digest())) {
            put(sources, keepsPast, false);
        }
    }

    private void put(Sources sources, boolean keepsPast, boolean keepsRows) throws IOException {
        if (digest().isEmpty()) {
            requireNoneRunsAnother(sources);
        }
        PrivateFiles.syncAll(folder, sources.files().keySet());
        AppliedFile.Contents now = record();
        boolean isSame = now.editions().last().equals(sources);
        // A bundle's network has run, even if its own peer has not.
        if (digest().isEmpty() || !(keepsPast || isSame || isBundle())) {
            write(AppliedFile.Contents.first(sources));
        } else {
            AppliedFile.Contents known = withBrought(now);
            Sources last = known.editions().last();
            write(new AppliedFile.Contents(
                    follow(known, sources, keepsRows),
                    last.equals(sources) ? known.past() : known.past().after(last, sources)));
        }
    }

    /** The record with the further editions that have come with the files from another folder. */
    private AppliedFile.Contents withBrought(AppliedFile.Contents own) throws IOException {
        AppliedFile.Contents brought = new AppliedFile(travellingCopy()).read();
        return brought.editions().continues(own.editions()) ? brought : own;
    }

    /** The editions that lead to these files: the known ones, and a new one if need be. */
    private Editions follow(AppliedFile.Contents record, Sources sources, boolean keepsRows) throws IOException {
        Editions known = record.editions();
        Network before =
                record.version().equals(version()) ? network() : known.last().read();
        if (sources.read().meansTheSameAs(before)) {
            return known.reworded(sources);
        } else if (isBundle()) {
            throw new IllegalArgumentException(
                    ("nothing was changed, since %s is a bundle, and these edits have not been applied in the folder that made it."
                                    + " Apply them there, and then copy mappings/ and peers/ here, with the hidden file peers/.applied")
                            .formatted(folder));
        }
        return known.then(sources, Clocks.latest(folder, before), keepsRows);
    }

    /** For {@code --keep-rows}: editions that have come from another folder cannot be given other options here. */
    public void requireBroughtEditionsDropNothing() throws IOException {
        Editions own = record().editions();
        Editions brought = new AppliedFile(travellingCopy()).read().editions();
        if (brought.continues(own) && Findings.of(brought.network()).lastDrop().clock() > own.clock()) {
            throw new IllegalArgumentException(
                    "nothing was changed, since this change was made with --drop-rows in the folder that it comes from,"
                            + " and so would take the rows back here too. To go ahead all the same, run 'crosswalk apply --drop-rows'");
        }
    }

    private boolean isBundle() throws IOException {
        return new Issuer(folder, network()).isBundle();
    }

    /** Puts a lost record back from its copy, since peers cannot read their data without their editions. */
    public void restoreIfLost() throws IOException {
        if (!Files.exists(file()) && Files.exists(travellingCopy()) && Files.isWritable(folder)) {
            exclusively(() -> {
                AppliedFile.Contents copy = new AppliedFile(travellingCopy()).read();
                if (!Files.exists(file()) && hasAnyRun(copy.editions().last().read())) {
                    write(copy);
                }
                return true;
            });
        }
    }

    /** With no record of what is in force, a change cannot be checked, so none must reach the peers that run. */
    private void requireNoneRunsAnother(Sources sources) throws IOException {
        for (String peer : Credentials.holdersIn(folder)) {
            UptakeReceipt receipt = receipt(peer);
            if (receipt != null
                    && receipt.isOfLiveProcess()
                    && receipt.folder().equals(folder.toRealPath().toString())
                    && !receipt.version().startsWith(sources.digest())) {
                throw new IOException(
                        ("%s has lost its .applied, and %s runs another definition than the folder's, so nothing was changed."
                                        + " Put that file back, or take back the edits")
                                .formatted(folder, peer));
            }
        }
    }

    /** Whether a peer has been started from this folder, or given a bundle. */
    boolean hasAnyRun() throws IOException {
        return credentials().stream().anyMatch(Credentials::hasRunBefore);
    }

    /** They may only be away, and then nothing says whether a peer has run. */
    private boolean lacksSecrets() throws IOException {
        return !digest().isEmpty() && credentials().stream().noneMatch(Credentials::exist);
    }

    private List<Credentials> credentials() throws IOException {
        return sources().files().keySet().stream()
                .map(SCHEMA::matcher)
                .filter(Matcher::matches)
                .map(schema -> Credentials.of(folder, schema.group(1)))
                .toList();
    }

    /** The same for the peers of a definition that is not on record here. */
    public boolean hasAnyRun(Network network) {
        return network.peers().keySet().stream()
                .anyMatch(peer -> Credentials.of(folder, peer).hasRunBefore());
    }

    /** The folder's files. Fails with every problem that they have. Parse the result, since they may be saved again at any moment. */
    public Sources proposed() throws IOException {
        Network network = NetworkReader.read(folder);
        Sources sources = Sources.of(folder);
        if (digest().isEmpty() ? !hasAnyRun(network) : !digest().equals(sources.digest())) {
            NetworkReader.readProposal(folder);
        }
        return sources;
    }

    /** Gives a new folder what is in force here, as its own files too. */
    void copyTo(Path other) throws IOException {
        Sources sources = digest().isEmpty() ? Sources.of(folder) : sources();
        writeFiles(other, sources.files());
        compiledFiles().copyTo(new Applied(other).compiledFiles(), version());
        new Applied(other).write(digest().isEmpty() ? AppliedFile.Contents.first(sources) : record());
    }

    /** Writes files of a definition, each whole or not at all. A link stays, and the file that it leads to is written. */
    public static void writeFiles(Path folder, Map<String, String> files) throws IOException {
        for (Map.Entry<String, String> file : files.entrySet()) {
            Path path = folder.resolve(file.getKey());
            PrivateFiles.createSharedFolder(Objects.requireNonNull(path.getParent()));
            AppliedFile.writeShared(
                    Files.exists(path) ? path.toRealPath() : path, draft -> Files.writeString(draft, file.getValue()));
        }
    }

    /** The record comes first. Its copy would otherwise bring into force what a crash has left half done. */
    private void write(AppliedFile.Contents contents) throws IOException {
        compiledFiles().findOrMake(contents.version(), () -> compile(contents));
        new AppliedFile(file()).write(contents);
        if (Files.isWritable(folder.resolve("peers"))) {
            new AppliedFile(travellingCopy()).write(contents);
        }
    }

    /** The refusals of {@code apply}, for the change from what is in force. Editions from another folder were judged there, one by one. */
    public void requireSafe(DefinitionChange change) throws IOException {
        AppliedFile.Contents own = record();
        AppliedFile.Contents known = withBrought(own);
        Network before = known.equals(own) ? network() : known.editions().network();
        requireSafeStep(
                known.equals(own) ? change : new DefinitionChange(before, change.after()), before, known.past());
        if (!isBundle() && !change.after().meansTheSameAs(before)) {
            requireNoneIsAhead(before);
        }
    }

    /** Gives the mappings whose kept rows must be copied before the change is made. */
    public List<Mapping> requireKeptRowsAreSafe(DefinitionChange change, boolean keepsRows, boolean areCopied)
            throws IOException {
        return isMadeHere() ? KeptSources.requireSafe(folder, change, keepsRows, areCopied) : List.of();
    }

    public void requireNoRegradeIsHeld(DefinitionChange change, Consumer<String> warnings) throws IOException {
        if (isMadeHere()) {
            HeldRegrades.requireNone(folder, change, warnings);
        }
    }

    /** A bundle takes an edition as it was made. A peer needs that to go on with a recovery, or to hear what lifts a hold. */
    private boolean isMadeHere() throws IOException {
        AppliedFile.Contents own = record();
        return !isBundle() && withBrought(own).equals(own);
    }

    /** A folder that is put back from an old copy would give out the numbers of its lost editions again. */
    private void requireNoneIsAhead(Network network) throws IOException {
        Map<String, Long> running = Clocks.ofEditions(folder, network);
        // Read after the answers, since another command may be making an edition.
        Editions known = withBrought(record()).editions();
        Set<String> ahead =
                Maps.filterValues(running, clock -> !known.has(clock)).keySet();
        if (!ahead.isEmpty()) {
            String furthest = Collections.max(ahead, Comparator.comparing(peer -> running.getOrDefault(peer, 0L)));
            throw new IllegalArgumentException(
                    ("nothing was changed, since %1$s runs an edition that %2$s has not had; it may be an old copy. Replace its mappings/ and peers/,"
                                    + " with the hidden file peers/.applied, by those of the folder that %1$s runs from. Run 'crosswalk apply', and then make this change again")
                            .formatted(furthest, folder));
        }
    }

    private static void requireSafeStep(DefinitionChange change, Network withEditions, EarlierDefinitions past) {
        change.requireSafeRights();
        List<String> dangers = past.dangers(change);
        if (!dangers.isEmpty()) {
            throw new IllegalArgumentException("this change of definition is unsafe, so nothing was changed:\n  "
                    + String.join("\n  ", dangers) + "\nUndo that, or add a new table instead.");
        }
        if (!change.before().peers().keySet().equals(change.after().peers().keySet())) {
            Retirements.requireSafe(withEditions, change.after());
        }
        Removals.requireKeptRowsStay(change);
    }

    boolean hasRunHere(String peer) {
        return Files.exists(receiptFile(peer));
    }

    boolean isRunning(String peer) throws IOException {
        UptakeReceipt receipt = receipt(peer);
        return receipt != null && receipt.isOfLiveProcess();
    }

    public static void requireNoneRenamed(DefinitionChange change) {
        SortedSet<String> renamed = InventedIds.renamed(change.before(), change.after());
        if (!renamed.isEmpty()) {
            throw new IllegalArgumentException(
                    ("nothing was changed, since the invented ids in %s would get other placeholders, and the ids that were filled"
                                    + " in there and the edits of those rows would be orphaned. If you rename a mapping,"
                                    + " change its text in another step, and choose a name that none has had."
                                    + " To go ahead all the same, run 'crosswalk apply --rename-ids'")
                            .formatted(String.join(", ", renamed)));
        }
    }

    /** What a peer that was started from this folder has last reported, or null if none has been. */
    public @Nullable UptakeReceipt receipt(String peer) throws IOException {
        return UptakeReceipt.read(receiptFile(peer));
    }

    void report(String peer, String version, String problem, String running) {
        UptakeReceipt.write(receiptFile(peer), version, problem, folder, running);
    }

    private Path receiptFile(String peer) {
        return Credentials.of(folder, peer).folder().resolve(".definition");
    }

    private Path file() {
        return folder.resolve(".applied");
    }

    /** It goes along when the definition is copied into a bundle. */
    private Path travellingCopy() {
        return folder.resolve("peers").resolve(".applied");
    }
}
