package org.crosswalk;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.BinaryTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.lang.model.type.DeclaredType;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two equal taus are often different objects. The core compares other things by identity on purpose, so the linter's rule cannot be an error. */
class TauComparisonTest {
    @Test
    void theCoreNeverComparesTausByIdentity() throws IOException, URISyntaxException {
        Path classes = Path.of(
                Tau.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        assertThat(comparisonsIn(classes.resolve("../../src/main/java/org/crosswalk/core")
                        .normalize()))
                .isEmpty();
    }

    @Test
    void suchAComparisonIsFound(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("Wrong.java"), """
            class Wrong {
                boolean differ(org.crosswalk.model.value.Tau tau) {
                    return tau != null && tau != tau.txn();
                }
            }
            """);
        assertThat(comparisonsIn(folder)).singleElement().asString().endsWith("tau != tau.txn()");
    }

    private static List<String> comparisonsIn(Path folder) throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        DiagnosticCollector<JavaFileObject> problems = new DiagnosticCollector<>();
        List<String> found = new ArrayList<>();
        try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, null);
                Stream<Path> all = Files.walk(folder)) {
            List<Path> sources =
                    all.filter(path -> path.toString().endsWith(".java")).toList();
            JavacTask task = (JavacTask) compiler.getTask(
                    null, files, problems, List.of("-proc:none"), null, files.getJavaFileObjectsFromPaths(sources));
            Iterable<? extends CompilationUnitTree> units = task.parse();
            task.analyze();
            units.forEach(unit -> new Finder(Trees.instance(task)).scan(unit, found));
        }
        assertThat(problems.getDiagnostics()).noneMatch(problem -> problem.getKind() == Diagnostic.Kind.ERROR);
        return found;
    }

    private static final class Finder extends TreePathScanner<Void, List<String>> {
        private final Trees trees;

        Finder(Trees trees) {
            this.trees = trees;
        }

        @Override
        public Void visitBinary(BinaryTree tree, List<String> found) {
            if (isTau(tree.getLeftOperand()) && isTau(tree.getRightOperand())) {
                found.add(getCurrentPath().getCompilationUnit().getSourceFile().getName() + ": " + tree);
            }
            return super.visitBinary(tree, found);
        }

        private boolean isTau(Tree operand) {
            return trees.getTypeMirror(new TreePath(getCurrentPath(), operand)) instanceof DeclaredType type
                    && type.asElement().toString().equals(Tau.class.getName());
        }
    }
}
