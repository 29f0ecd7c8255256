package io.evenjoin.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports point one way: cli, spark, storage, core. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.evenjoin");

    @Test
    void noPackagesFormACycle() {
        slices().matching("io.evenjoin.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @ParameterizedTest(name = "{0} knows nothing of {1}")
    @CsvSource(delimiter = '|', textBlock = """
            io.evenjoin.core..       | io.evenjoin.storage.. io.evenjoin.spark.. io.evenjoin.cli.. org.apache.spark.. scala.. org.apache.hadoop.. org.apache.parquet..
            io.evenjoin.storage..    | io.evenjoin.spark.. io.evenjoin.cli.. org.apache.spark.. scala..
            io.evenjoin.spark..      | io.evenjoin.cli.. org.duckdb.. picocli..
            io.evenjoin.resilience.. | io.evenjoin.spark.. io.evenjoin.cli..
            io.evenjoin.cli.verify.. | org.apache.spark.sql.catalyst.. org.apache.spark.sql.execution.. io.evenjoin.spark.run.. io.evenjoin.cli.join.. io.evenjoin.core.join.. io.evenjoin.core.plan.. io.evenjoin.core.result..
            """)
    void importsPointOneWay(String part, String forbidden) {
        noClasses()
                .that()
                .resideInAPackage(part)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden.split(" ", -1))
                .check(PRODUCT);
    }

    @Test
    void onlyTheLaunchersKnowTheOptionalPlugin() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.evenjoin.resilience..", "io.evenjoin.cluster..", "io.evenjoin.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.evenjoin.resilience..")
                .check(PRODUCT);
    }

    @Test
    void thePluginUsesSparksPrivateApiOnlyInItsShim() {
        noClasses()
                .that()
                .resideInAPackage("io.evenjoin.resilience..")
                .and()
                .resideOutsideOfPackage("io.evenjoin.resilience.shim")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "org\\.apache\\.spark\\.(?!api\\.|(SparkContext|SparkConf|TaskFailedReason|ExceptionFailure)$).*")
                .check(PRODUCT);
    }
}
