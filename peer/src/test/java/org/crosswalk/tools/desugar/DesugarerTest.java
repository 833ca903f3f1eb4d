package org.crosswalk.tools.desugar;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM's own way of running the same classes says what is right. */
class DesugarerTest {
    private static final String SAMPLE = """
            import java.util.*;
            import java.util.function.*;

            public class Sample implements Supplier<List<Object>> {
                record All(boolean z, byte b, short s, char c, int i, long l, float f, double d, String t, int[] a) {}
                record None() {}
                record Pair(Object left, Object right) {}
                enum Colour { RED, BLUE }
                interface Greeter {
                    private String word() { return "hello"; }
                    default Supplier<String> greeting() { return () -> word(); }
                }

                private long base = 7;
                private static long twice(long x) { return 2 * x; }
                private static <T> T same(T x) { return x; }
                private static String describe(Object x) { return x.getClass().getName(); }

                static String kind(Object x) {
                    return switch (x) {
                        case null -> "null";
                        case Integer i when i > 5 -> "large";
                        case Pair(String s, Integer i) -> s + i;
                        case Pair(_, Pair _) -> "nested";
                        case int[] _ -> "array";
                        case Colour.RED -> "red";
                        default -> byType(x);
                    };
                }

                static String byType(Object x) {
                    return switch (x) {
                        case Integer i when i > 2 -> "middling";
                        case Number _ -> "number";
                        case CharSequence _ -> "text";
                        default -> "other";
                    };
                }

                static String thrown(Runnable action) {
                    try {
                        action.run();
                        return "nothing";
                    } catch (RuntimeException e) {
                        return e.getClass().getName();
                    }
                }

                @SuppressWarnings({"unchecked", "rawtypes"})
                public List<Object> get() {
                    List<Object> out = new ArrayList<>();
                    double half = 0.5;
                    long big = 1L << 40;
                    char letter = 'x';
                    out.add(((LongFunction<String>) n -> "" + half + big + letter + n + base).apply(3));
                    out.add(((Function<Integer, Long>) Sample::twice).apply(4));
                    out.add(((IntToDoubleFunction) Sample::twice).applyAsDouble(4));
                    out.add(((ToLongFunction<Integer>) Sample::same).applyAsLong(4));
                    out.add(((ToIntFunction<Character>) Character::charValue).applyAsInt('a'));
                    out.add(((Predicate<Boolean>) Sample::same).test(true));
                    out.add(((IntFunction<String>) Sample::describe).apply(4));
                    out.add(((Function<String, Number>) String::length).apply("four"));
                    out.add(((BiFunction<Object, Object, Pair>) Pair::new).apply(1, "b").toString());
                    out.add(((IntFunction<int[]>) int[]::new).apply(3).length);
                    out.add(((Function<List<?>, String>) List::toString).apply(List.of(1)));
                    out.add(((Supplier<String>) super::toString).get().startsWith("Sample"));
                    out.add(new Greeter() {}.greeting().get());
                    ((Consumer<Object>) out::add).accept("a result is dropped");
                    ((LongConsumer) Sample::twice).accept(1);
                    out.add(thrown(() -> ((Function) (Function<String, Integer>) String::length).apply(1)));
                    out.add(thrown(() -> ((Function<Integer, Long>) Sample::twice).apply(null)));
                    for (Object x : Arrays.asList(null, 9, 3, 1, "t", new int[0], Colour.RED, Colour.BLUE,
                            new Pair("s", 1), new Pair(1, new Pair(1, 2)), new Pair(null, null))) {
                        out.add(kind(x));
                    }
                    List<Object> records = List.of(new None(), new None(), new Pair(null, "a"), new Pair(null, "a"), new Pair("a", null),
                            new All(true, (byte) -1, (short) -2, 'c', 4, big, Float.NaN, 0.0, "t", null),
                            new All(true, (byte) -1, (short) -2, 'c', 4, big, Float.NaN, 0.0, "t", null),
                            new All(true, (byte) -1, (short) -2, 'c', 4, big, Float.NaN, -0.0, "t", null));
                    for (Object one : records) {
                        out.add(one.hashCode());
                        out.add(one.equals(null));
                        records.forEach(other -> out.add(one.equals(other)));
                    }
                    return out;
                }
            }
            """;

    private static final String LOOPS = """
            package org.crosswalk.core;

            import java.util.*;
            import java.util.function.*;

            public class Loops implements Supplier<List<Object>> {
                static String nested(List<List<Long>> rows, ArrayList<String> words) {
                    String text = "";
                    outer:
                    for (List<Long> row : rows.isEmpty() ? List.of(List.of(0L)) : rows) {
                        for (long number : row.reversed()) {
                            if (number == 2) continue;
                            if (number == 3) continue outer;
                            if (number == 4) break outer;
                            try {
                                for (String word : words) text += word + 6 / number;
                            } catch (ArithmeticException e) {
                                text += "!";
                            }
                        }
                    }
                    return text;
                }

                static String grown(List<Integer> numbers) {
                    try {
                        for (int number : numbers) numbers.add(number);
                        return "ended";
                    } catch (ConcurrentModificationException e) {
                        return "thrown";
                    }
                }

                static List<Integer> byHand(List<Integer> numbers) {
                    for (Iterator<Integer> each = numbers.iterator(); each.hasNext(); ) {
                        if (each.next() == 2) each.remove();
                    }
                    return numbers;
                }

                public List<Object> get() {
                    ArrayList<String> words = new ArrayList<>(List.of("a", "b"));
                    return List.of(
                            nested(List.of(), words),
                            nested(List.of(List.of(1L, 2L), List.of(), List.of(5L, 3L, 6L), List.of(1L, 4L), List.of(1L)), words),
                            grown(new ArrayList<>()),
                            grown(new ArrayList<>(List.of(1))),
                            byHand(new ArrayList<>(List.of(1, 2, 3))));
                }
            }
            """;

    private static final String LISTS = """
            package org.crosswalk.core;

            import java.util.*;
            import java.util.function.*;
            import java.util.stream.*;

            public class Lists implements Supplier<List<Object>> {
                static final Integer TWO = 2;
                final List<Object> out = new ArrayList<>();
                final Predicate<Integer> odd = n -> out.add("odd " + n) && n % 2 == 1;

                void tried(Supplier<?> action) {
                    try {
                        out.add(String.valueOf(action.get()));
                    } catch (NullPointerException | NoSuchElementException | IndexOutOfBoundsException
                            | UnsupportedOperationException e) {
                        out.add(e instanceof IndexOutOfBoundsException ? "beyond" : e.getClass());
                    }
                }

                void shortOnes(Collection<Integer> all, long wide) {
                    out.add(all.stream().filter(odd).map(n -> out.add("map " + n) ? n + wide : 0).toList());
                    out.add(all.stream().map(n -> n == 2 ? null : n).toList());
                    out.add(all.stream().filter(odd.negate()).findFirst());
                    out.add(all.stream().anyMatch(odd) + " " + all.stream().allMatch(odd));
                    out.add(all.stream().noneMatch(TWO::equals));
                    out.add(all.stream().anyMatch(all.stream().filter(odd).toList()::contains));
                    Arrays.stream(all.toArray()).forEach(out::add);
                    out.add(all.stream().filter(odd).findAny() + " " + all.stream().reduce(TWO, (a, b) -> 3 * a - b));
                    Comparator<Integer> byParity = Comparator.comparing(n -> n % 2);
                    out.add(all.stream().min(byParity) + " " + all.stream().max(byParity));
                }

                void longOnes(List<Integer> all) {
                    Stream<Integer> named = all.stream().filter(odd);
                    out.add(named.toList());
                    out.add(all.stream().filter(odd).sorted(Comparator.reverseOrder()).toList());
                    out.add(all.stream().anyMatch(all.size() > 1 ? odd : odd.negate()));
                    out.add((all.isEmpty() ? Stream.of(7) : all.stream()).filter(odd).toList());
                    out.add((all.isEmpty() ? all.stream() : Stream.of(7)).filter(odd).toList());
                    out.add(Stream.concat(all.stream(), all.stream().filter(odd)).toList());
                    out.add(Stream.concat(all.stream().filter(odd).limit(1), all.stream().takeWhile(odd)).limit(2).toList());
                    out.add(all.stream().flatMap(n -> all.stream().filter(odd).limit(n)).distinct().toList());
                    out.add(all.stream().flatMap(n -> all.stream().takeWhile(odd)).anyMatch(n -> n > 1));
                    out.add(all.stream().flatMap(n -> all.stream().limit(2)).takeWhile(odd.negate()).findFirst());
                    out.add(all.stream().flatMap(n -> n == 1 ? null : IntStream.range(0, n).boxed()
                            .onClose(() -> out.add("closed"))).filter(odd).findFirst());
                    out.add(all.stream().sorted().filter(odd).limit(1).toList() + " " + all.stream().filter(odd).count());
                    out.add(all.stream().distinct().sorted().limit(3).takeWhile(n -> n < 2).mapToInt(n -> n).sum());
                    out.add(all.stream().flatMap(Stream::ofNullable).map(String::valueOf).collect(Collectors.joining()));
                    out.add(all.stream().reduce(Integer::sum) + " " + Stream.of(1, null).skip(1).toList());
                }

                public List<Object> get() {
                    Integer[] array = {4, 3, 2, 1, 0};
                    List<List<Integer>> lists = List.of(List.of(), List.of(1), List.of(1, 2), List.of(2, 3, 2),
                            List.of(array), List.copyOf(new ArrayList<>(List.of(1, 2))), new ArrayList<>(List.of(1)));
                    Integer[] copy = array.clone();
                    out.add(Arrays.toString(Arrays.copyOf(array, 2)) + Arrays.toString(Arrays.copyOf(array, 6)));
                    array[0] = 9;
                    out.add(Arrays.toString(copy) + copy.getClass());
                    for (List<Integer> list : lists) {
                        shortOnes(list, 1L << 40);
                        shortOnes(new TreeSet<>(list), 0);
                        longOnes(list);
                        out.add(list + " " + list.hashCode() + list.reversed() + list.indexOf(2) + list.contains(3));
                        out.add(Arrays.toString(list.toArray()) + Arrays.toString(list.toArray(new Integer[0])));
                        list.forEach(out::add);
                        for (List<Integer> other : lists) out.add(list.equals(other));
                        tried(list::getFirst);
                        tried(list::getLast);
                        tried(() -> list.get(2));
                        tried(() -> list.iterator().next());
                        tried(() -> list.add(1));
                        tried(() -> list.set(0, 1));
                        tried(() -> list.stream().map(n -> null).findFirst());
                    }
                    tried(() -> List.of(1, null));
                    tried(() -> List.copyOf(Arrays.asList(1, null)));
                    return out;
                }
            }
            """;

    @Test
    void plainListsAndStreamsGiveTheSameAndCallTheSameInTheSameOrder(@TempDir Path folder) throws Exception {
        Path copy = compareWithItsCopy("org.crosswalk.core.Lists", LISTS, folder);
        assertThat(methodsThatCall(
                        copy,
                        call -> call.name().equalsString("stream")
                                && call.owner().asInternalName().startsWith("java/")))
                .isEmpty();
        assertThat(methodsThatCall(copy, call -> call.owner().name().equalsString("java/util/ArrayList")))
                .isEmpty();
    }

    @Test
    void theCoresLoopsOverListsGiveTheSameWithoutIterators(@TempDir Path folder) throws Exception {
        Path copy = compareWithItsCopy("org.crosswalk.core.Loops", LOOPS, folder);
        assertThat(methodsThatCall(copy, call -> call.name().equalsString("iterator")))
                .containsExactly("byHand");
    }

    @Test
    void theCopyGivesWhatTheCompilersClassesGive(@TempDir Path folder) throws Exception {
        Path copy = compareWithItsCopy("Sample", SAMPLE, folder);
        assertThat(bootstraps(folder.resolve("compiled/Sample.class"))).contains("metafactory");
        assertThat(bootstraps(copy)).doesNotContain("metafactory");
    }

    private static List<String> methodsThatCall(Path file, Predicate<InvokeInstruction> callee) throws Exception {
        return ClassFile.of().parse(file).methods().stream()
                .filter(method -> method.code()
                        .orElseThrow()
                        .elementStream()
                        .anyMatch(element -> element instanceof InvokeInstruction call && callee.test(call)))
                .map(method -> method.methodName().stringValue())
                .toList();
    }

    /** Returns the copy's class file. */
    private static Path compareWithItsCopy(String name, String text, Path folder) throws Exception {
        Path source = Files.writeString(folder.resolve(name.substring(name.lastIndexOf('.') + 1) + ".java"), text);
        Path compiled = Files.createDirectory(folder.resolve("compiled"));
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-g", "-d", compiled.toString(), source.toString()))
                .isZero();
        Path copy = folder.resolve("copy");
        try (URLClassLoader original = loaderOf(compiled)) {
            Desugarer.copy(compiled, copy, original);
            try (URLClassLoader desugared = loaderOf(copy)) {
                assertThat(run(desugared, name)).isEqualTo(run(original, name));
            }
        }
        return copy.resolve(name.replace('.', '/') + ".class");
    }

    /** A class that no other test loads would otherwise first be verified at a campus. */
    @Test
    void theTestsRunOnDesugaredClassesAndAllOfThoseVerify() throws Exception {
        Path product = Path.of(
                Tau.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        try (Stream<Path> files = Files.walk(product)) {
            for (Path file :
                    files.filter(one -> one.toString().endsWith(".class")).toList()) {
                assertThat(ClassFile.of().verify(file)).as("%s", file).isEmpty();
                assertThat(bootstraps(file)).as("%s", file).doesNotContain("metafactory");
            }
        }
    }

    private static URLClassLoader loaderOf(Path folder) throws Exception {
        return new URLClassLoader(new URL[] {folder.toUri().toURL()});
    }

    private static Object run(ClassLoader loader, String name) throws Exception {
        return ((Supplier<?>) loader.loadClass(name).getConstructor().newInstance()).get();
    }

    private static List<String> bootstraps(Path file) throws Exception {
        return ClassFile.of().parse(file).methods().stream()
                .flatMap(method -> method.code().stream())
                .flatMap(code -> code.elementStream())
                .filter(InvokeDynamicInstruction.class::isInstance)
                .map(call -> ((InvokeDynamicInstruction) call).bootstrapMethod().methodName())
                .toList();
    }
}
