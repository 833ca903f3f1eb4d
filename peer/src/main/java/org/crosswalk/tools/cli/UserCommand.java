package org.crosswalk.tools.cli;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.People;
import org.crosswalk.host.definition.RightsReader;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk user}. */
@Command(
        name = "user",
        description = "Gives people tokens of their own, with limited rights.",
        subcommands = {UserCommand.Add.class, UserCommand.Remove.class, UserCommand.Show.class})
final class UserCommand {
    private UserCommand() {}

    abstract static class OfPeer implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Mixin
        PeerArguments peer;

        private @Nullable Network inForce;

        /** A change in a folder that the peer does not run from would seem to be made, and not hold. */
        People people() throws IOException {
            if (Bundle.hasThePeople(peer.network.folder, peer.name())) {
                throw new IllegalArgumentException(
                        peer.name() + " runs from a bundle, which has its people; run this command on that folder");
            }
            return new People(Credentials.of(peer.network.folder, peer.name()));
        }

        /** Returns false if the peer cannot be asked. A copy or an unmarked bundle looks just like the folder that it runs from. */
        boolean confirm(People people) throws IOException {
            String theirs;
            try {
                theirs = peer.network
                        .client(peer.name())
                        .withTimeout(Duration.ofSeconds(5))
                        .get("/v1/network")
                        .path("people")
                        .asText();
            } catch (IOException _) {
                return false;
            }
            if (!theirs.equals(people.digest())) {
                throw new IllegalArgumentException("this has no effect, because " + peer.name()
                        + " runs from another folder; run this command on that one");
            }
            return true;
        }

        Network inForce() throws IOException {
            if (inForce == null) {
                inForce = new Applied(peer.network.folder).inForce(peer.network::read);
            }
            return inForce;
        }

        List<String> problems(String name, List<String> rights, long edition) throws IOException {
            List<String> problems = new ArrayList<>();
            var _ = RightsReader.read(name, rights, edition, inForce(), peer.name(), problems::add);
            return problems;
        }
    }

    @Command(name = "add", description = "Prints a new person's token. It works at once, and is not shown again.")
    static final class Add extends OfPeer {
        @Parameters(index = "2", paramLabel = "NAME", description = "The person's name.")
        private String name;

        @Option(
                names = "--may",
                required = true,
                arity = "1..*",
                paramLabel = "RIGHT",
                description = "Such as \"read *\" or \"write exam(grade) where course = 'L101'\".")
        private List<String> rights;

        @Override
        public Integer call() throws IOException {
            People people = people();
            long edition = inForce().since().clock();
            List<String> problems = problems(name, rights, edition);
            if (!problems.isEmpty()) {
                throw new IllegalArgumentException("nobody was added, because of " + String.join("\n", problems));
            }
            if (!Credentials.of(peer.network.folder, peer.name()).exist()) {
                new Issuer(peer.network.folder, peer.network.read()).ensure(List.of(peer.name()));
            }
            String token = people.add(name, rights, edition);
            try {
                var _ = confirm(people);
            } catch (IllegalArgumentException e) {
                people.remove(name);
                throw e;
            }
            spec.commandLine().getOut().println(token);
            return 0;
        }
    }

    @Command(name = "remove", description = "Ends a person's token, and the streams that use it.")
    static final class Remove extends OfPeer {
        private static final Duration LOOK_EVERY = Duration.ofMillis(50);
        private static final int MOST_LOOKS = 100;

        @Parameters(index = "2", paramLabel = "NAME", description = "The person's name.")
        private String name;

        @Override
        public Integer call() throws IOException {
            if (!people().remove(name)) {
                throw new IllegalArgumentException(peer.name() + " has nobody named " + name);
            }
            PrintWriter out = spec.commandLine().getOut();
            if (!confirm(people())) {
                out.println(
                        "Removed " + name + " from this folder. " + peer.name()
                                + " does not answer: if it runs from another folder, or is next started from one, remove her there.");
            } else if (isLoggedSoon()) {
                out.println("Removed " + name + ".");
            } else {
                out.println(
                        "Removed " + name + ". " + peer.name()
                                + " has not noted that in its data yet: if it is next started from another folder, remove her there.");
            }
            return 0;
        }

        private boolean isLoggedSoon() throws IOException {
            for (int looks = 0;
                    looks < MOST_LOOKS && !people().unloggedRemovals().isEmpty();
                    looks++) {
                sleepUninterruptibly(LOOK_EVERY);
            }
            return people().unloggedRemovals().isEmpty();
        }
    }

    @Command(name = "list", description = "Lists a peer's people with their rights.")
    static final class Show extends OfPeer {
        @Override
        public Integer call() throws IOException {
            List<List<String>> rows = new ArrayList<>(List.of(List.of("name", "may")));
            for (People.Person person : people().list()) {
                person.rights().forEach(right -> rows.add(List.of(person.name(), right)));
                for (String problem : problems(person.name(), person.rights(), person.edition())) {
                    Columns.line(
                            person.name() + " gets nothing from " + problem,
                            spec.commandLine().getErr());
                }
            }
            Columns.print(rows, spec.commandLine().getOut());
            return 0;
        }
    }
}
