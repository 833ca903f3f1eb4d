package org.crosswalk;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** The core does no I/O and has no clock, threads or chance of its own, which is why a seed can replay it. */
class ArchitectureTest {
    /** The compiler's classes, since the desugared ones have calls that no source has. */
    private static final JavaClasses PRODUCT = new ClassFileImporter().importPath("target/classes");

    private static final String[] CORE = {"org.crosswalk.model..", "org.crosswalk.core..", "org.crosswalk.upgrade.."};

    private static final String OUTSIDE_WORLD = String.join(
            "|",
            "(java\\.(net|sql|nio\\.file|nio\\.channels)|javax\\.(net|sql)|io\\.netty|org\\.(rocksdb|sqlite))\\..*",
            "(org\\.(antlr|tomlj)|net\\.sf\\.jsqlparser|picocli)\\..*",
            "java\\.io\\.(File.*|RandomAccessFile|Console|PrintStream)",
            "java\\.lang\\.(Thread|Process|ProcessBuilder)",
            "java\\.time\\.(Clock|InstantSource)",
            "java\\.util\\.(Timer|concurrent\\.(.*Executor.*|ForkJoin.*|CompletableFuture|ThreadLocalRandom))");

    private static final String CLOCK_OR_CHANCE = String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getenv|getProperty)\\(.*",
            "java\\.lang\\.(Boolean\\.getBoolean|Integer\\.getInteger|Long\\.getLong)\\(.*",
            "java\\.time\\.\\w+\\.now\\(.*",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.(util|security)\\.\\w*Random\\.<init>\\(\\)",
            ".*\\.parallel(Stream)?\\(\\)");

    @Test
    void packagesFormNoCycles() {
        slices().matching("org.crosswalk.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void noClassNameIsUsedTwice() {
        assertThat(PRODUCT.stream().filter(JavaClass::isTopLevelClass).map(JavaClass::getSimpleName))
                .filteredOn(name -> !name.equals("package-info"))
                .doesNotHaveDuplicates();
    }

    @Test
    void eachLayerKnowsOnlyThoseBelowIt() {
        layeredArchitecture()
                .consideringAllDependencies()
                .layer("model")
                .definedBy("org.crosswalk.model..")
                .layer("core")
                .definedBy("org.crosswalk.core..")
                .layer("upgrade")
                .definedBy("org.crosswalk.upgrade..")
                .layer("host")
                .definedBy("org.crosswalk.host..", "jdk.test.whitebox")
                .layer("tools")
                .definedBy("org.crosswalk.tools..")
                .whereLayer("tools")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("host")
                .mayOnlyBeAccessedByLayers("tools")
                .whereLayer("upgrade")
                .mayOnlyBeAccessedByLayers("host")
                .whereLayer("core")
                .mayOnlyBeAccessedByLayers("upgrade", "host", "tools")
                .ensureAllClassesAreContainedInArchitecture()
                .check(PRODUCT);
    }

    @Test
    void theCoreDoesNoIoAndStartsNoThread() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(OUTSIDE_WORLD)
                .check(PRODUCT);
    }

    @Test
    void theCoreReadsNoClockAndDrawsNoLots() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the target is a clock, a setting or a source of chance",
                        // A stream of ours must have parallel(), and the compiler adds a bridge that calls it.
                        access -> access.getTarget().getFullName().matches(CLOCK_OR_CHANCE)
                                && !access.getOrigin().getModifiers().contains(JavaModifier.BRIDGE)))
                .check(PRODUCT);
    }
}
