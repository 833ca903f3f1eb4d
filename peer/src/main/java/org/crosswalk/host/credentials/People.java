package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The people who have tokens of their own at one peer. Its file keeps a hash of each token, and the rights as they were written. */
public final class People {
    public static final String FILE = "people.json";

    private static final Logger LOG = Logger.getLogger("peer");

    /** {@code edition} is the clock of the definition whose names her rights use. */
    public record Person(String name, String tokenHash, List<String> rights, long edition) {}

    private final Path folder;
    private final Path file;
    /** It has an empty file for each ended token, and lies outside {@code secrets/}, so that no copy of that brings one back. */
    private final Path removed;
    /** Those whom a bundle has taken, until it is known whether that has run. */
    private final Path lent;
    /** Names that bundle's folder of credentials. */
    private final Path borrower;

    /** Has a line with the hash of each ended token that is not yet in the peer's log. */
    private final Path unlogged;

    private final Map<String, Person> byTokenHash = new HashMap<>();
    private List<?> readVersion = List.of();

    public People(Credentials credentials) {
        this(credentials.folder());
    }

    private People(Path folder) {
        this.folder = folder;
        file = folder.resolve(FILE);
        removed = requireNonNull(folder.getParent()).resolveSibling(".removed");
        lent = folder.resolve(".lent-people");
        borrower = folder.resolve(".lent-to");
        unlogged = folder.resolve(".unlogged-removals");
    }

    public List<Person> list() throws IOException {
        return listIn(file);
    }

    private List<Person> listIn(Path file) throws IOException {
        try {
            return Stream.of(new ObjectMapper()
                            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                            .readValue(Files.readAllBytes(file), Person[].class))
                    .filter(person -> !hasRemoved(person))
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (JsonProcessingException e) {
            throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    private boolean hasRemoved(Person person) {
        return Files.exists(removed.resolve(hash(person.tokenHash())));
    }

    /** Those whose tokens are taken. */
    public synchronized List<Person> admitted() {
        refresh();
        return List.copyOf(byTokenHash.values());
    }

    /** Tells whether two folders have the same people. */
    public synchronized String digest() {
        refresh();
        return hash(String.join("", new TreeSet<>(byTokenHash.keySet())));
    }

    /** Returns her token, which cannot be had again. */
    public String add(String name, List<String> rights, long edition) throws IOException {
        if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}._@-]{0,99}")) {
            throw new IllegalArgumentException("a person's name has up to 100 letters, digits and the signs . _ @ -");
        }
        String token = Authority.newSecret().strip();
        return PrivateFiles.underLock(folder, () -> {
            List<Person> people = new ArrayList<>(list());
            if (people.stream().anyMatch(person -> person.name().equalsIgnoreCase(name))) {
                throw new IllegalArgumentException(
                        name + " has a token already; to change it or its rights, run 'crosswalk user remove' first");
            }
            people.add(new Person(name, hash(token), rights, edition));
            save(people);
            return token;
        });
    }

    /** Returns whether she was there. */
    public boolean remove(String name) throws IOException {
        return (Files.exists(file) || areLent())
                && PrivateFiles.underLock(folder, () -> {
                    List<Person> people = new ArrayList<>(list());
                    List<Person> gone = Stream.concat(people.stream(), listIn(lent).stream())
                            .filter(person -> person.name().equalsIgnoreCase(name))
                            .toList();
                    people.removeAll(gone);
                    save(people);
                    for (Person person : gone) {
                        PrivateFiles.write(
                                PrivateFiles.createSharedFolder(removed).resolve(hash(person.tokenHash())), "");
                    }
                    saveUnlogged(Stream.concat(
                            unloggedRemovals().stream(), gone.stream().map(Person::tokenHash)));
                    if (!gone.isEmpty()
                            && borrower() instanceof People other
                            && other.list().containsAll(gone)) {
                        other.remove(name);
                    }
                    return !gone.isEmpty();
                });
    }

    /** The hashes of the ended tokens that the peer has yet to log. */
    public List<String> unloggedRemovals() throws IOException {
        return Files.exists(unlogged) ? Files.readAllLines(unlogged) : List.of();
    }

    public void noteLogged(String tokenHash) throws IOException {
        PrivateFiles.underLock(folder, () -> {
            saveUnlogged(unloggedRemovals().stream().filter(other -> !other.equals(tokenHash)));
            return true;
        });
    }

    private void saveUnlogged(Stream<String> tokenHashes) throws IOException {
        PrivateFiles.writeForFoldersOwner(unlogged, tokenHashes.collect(Collectors.joining("\n")));
    }

    /** Takes out those who have been removed in another folder. */
    public void drop(List<Person> gone) throws IOException {
        PrivateFiles.underLock(folder, () -> {
            save(list().stream().filter(person -> !gone.contains(person)).toList());
            return true;
        });
    }

    /** People have one home. What stayed in force here would be outdated by the next change. */
    public void lendTo(Credentials other) throws IOException {
        PrivateFiles.underLock(folder, () -> {
            if (Files.exists(file)) {
                new People(other).save(list());
                PrivateFiles.writeForFoldersOwner(
                        borrower, other.folder().toAbsolutePath().toString());
                PrivateFiles.writeForFoldersOwner(lent, Files.readString(file));
            }
            return Files.deleteIfExists(file);
        });
    }

    public boolean areLent() {
        return Files.exists(lent);
    }

    /** Whether a bundle has once taken them, so that a copy of it may still have them. */
    public boolean wereLent() {
        return Files.exists(borrower);
    }

    private @Nullable People borrower() throws IOException {
        return wereLent() ? new People(Path.of(Files.readString(borrower))) : null;
    }

    /** But nobody who has been removed, here or in the bundle, or whose name another has got. */
    public void takeBackLent() throws IOException {
        PrivateFiles.underLock(folder, () -> {
            List<Person> people = new ArrayList<>(list());
            People other = borrower();
            for (Person person : listIn(lent)) {
                if ((other == null || !other.hasRemoved(person))
                        && people.stream().map(Person::name).noneMatch(person.name()::equalsIgnoreCase)) {
                    people.add(person);
                }
            }
            save(people);
            return Files.deleteIfExists(lent);
        });
    }

    public void giveUpLent() throws IOException {
        Files.deleteIfExists(lent);
    }

    synchronized @Nullable Person holderOf(String token) {
        refresh();
        return byTokenHash.get(hash(token));
    }

    /** It looks whether the file has changed, so a change holds from the next request on. A damaged file opens nothing. */
    private void refresh() {
        try {
            BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
            List<?> version = Arrays.asList(now.fileKey(), now.lastModifiedTime(), now.size());
            if (!version.equals(readVersion)) {
                readVersion = version;
                read();
            }
        } catch (IOException _) {
            byTokenHash.clear();
            readVersion = List.of();
        }
    }

    private void read() {
        byTokenHash.clear();
        try {
            list().forEach(person -> byTokenHash.put(person.tokenHash(), person));
        } catch (IOException e) {
            LOG.warning("no person's token is taken: " + e);
        }
    }

    private void save(List<Person> people) throws IOException {
        PrivateFiles.writeForFoldersOwner(
                file, new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(people) + "\n");
    }

    private static String hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }
}
