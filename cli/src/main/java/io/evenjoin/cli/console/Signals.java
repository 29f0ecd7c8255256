package io.evenjoin.cli.console;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Installs signal handlers with {@code sun.misc.Signal}. It uses reflection, because that class has no replacement, and
 * naming it makes javac warn.
 */
final class Signals {
    private Signals() {}

    /** Makes the action the handler of a signal such as "INT". */
    static void handle(String name, Runnable action) {
        try {
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            MethodHandle run = MethodHandles.lookup().bind(action, "run", MethodType.methodType(void.class));
            install(
                    name,
                    MethodHandleProxies.asInterfaceInstance(
                            handlerType, MethodHandles.dropArguments(run, 0, Object.class)));

        } catch (ReflectiveOperationException absent) {
            throw new LinkageError("This JVM has no sun.misc.SignalHandler", absent);
        }
    }

    private static void install(String name, Object handler) {
        try {
            Class<?> signal = Class.forName("sun.misc.Signal");
            signal.getMethod("handle", signal, Class.forName("sun.misc.SignalHandler"))
                    .invoke(null, signal.getConstructor(String.class).newInstance(name), handler);
        } catch (ReflectiveOperationException absent) {
            throw new LinkageError("This JVM cannot handle SIG" + name, absent);
        }
    }
}
