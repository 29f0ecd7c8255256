package io.evenjoin.core;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows a bug of docs/known-issues.md. The test runs, and counts as skipped if an assertion
 * fails. It fails if it passes, and also if it throws anything else, since it then no longer shows the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's name in the journal, such as W21. */
    String value();

    /** What the assertion's message must contain. Any other failure then counts as a failure. */
    String symptom() default "";

    final class ExpectedFailure implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            KnownBug bug = method.getExecutable().getAnnotation(KnownBug.class);
            expectFailure(test, bug.value(), bug.symptom());
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(test, method, context);
        }

        static void expectFailure(Invocation<Void> test, String bug, String symptom) throws Throwable {
            try {
                test.proceed();
            } catch (AssertionError expected) {
                if (!String.valueOf(expected.getMessage()).contains(symptom)) {
                    throw expected;
                }
                Assumptions.abort("Known bug " + bug + ": " + expected.getMessage());
            }
            throw new AssertionError("The known bug " + bug + " did not show. If it is mended, remove @KnownBug.");
        }
    }
}
