package io.evenjoin.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports point one way, between modules and between packages. */
class ArchitectureTest {
    static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.evenjoin");

    @Test
    void noPackagesFormACycle() {
        slices().matching("io.evenjoin.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @ParameterizedTest(name = "{0} imports only {1}")
    @CsvSource(delimiter = '|', textBlock = """
            core       | core
            storage    | core storage
            spark      | core storage spark
            iceberg    | core storage spark iceberg
            resilience | core storage resilience
            cluster    | core storage spark resilience cluster
            reference  | core storage reference
            cli        | core storage spark iceberg resilience cluster reference cli
            """)
    void modulesImportOnlyThoseBelow(String module, String allowed) {
        String[] packages = Stream.of(allowed.split(" ", -1))
                .map(name -> "io.evenjoin." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("io.evenjoin." + module + "..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.evenjoin..").and(resideOutsideOfPackages(packages)))
                .check(PRODUCT);
    }

    @ParameterizedTest(name = "only {1} imports {0}")
    @CsvSource({
        "picocli.., io.evenjoin.cli..",
        "org.duckdb.., io.evenjoin.reference..",
        "org.apache.spark.sql.delta.., io.evenjoin.spark.delta..",
        "org.apache.iceberg.., io.evenjoin..iceberg.."
    })
    void aLibraryStaysInItsModule(String library, String module) {
        noClasses()
                .that()
                .resideOutsideOfPackage(module)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(library)
                .check(PRODUCT);
    }

    /** The reference may know the sides, errors, progress, the manifest and the layout of files, and nothing that joins. */
    @Test
    void theReferenceSharesNoJoinCode() {
        noClasses()
                .that()
                .resideInAPackage("io.evenjoin.reference..")
                .should()
                .dependOnClassesThat(
                        resideInAnyPackage("io.evenjoin.core..", "io.evenjoin.storage.scan..", "org.apache.spark.sql..")
                                .and(resideOutsideOfPackages("io.evenjoin.core.error", "io.evenjoin.core.report"))
                                .and(not(belongToAnyOf(Side.class, Both.class, SparkSession.class))))
                .check(PRODUCT);
    }

    @ParameterizedTest(name = "{0} knows nothing of {1}")
    @CsvSource(delimiter = '|', textBlock = """
            io.evenjoin.core..    | org.apache.spark.. scala.. org.apache.hadoop.. org.apache.parquet..
            io.evenjoin.storage.. | org.apache.spark.. scala..
            """)
    void theLowestModulesNeedNoSpark(String part, String forbidden) {
        noClasses()
                .that()
                .resideInAPackage(part)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden.split(" ", -1))
                .check(PRODUCT);
    }
}
