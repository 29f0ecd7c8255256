package io.evenjoin.storage.commit;

import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.storage.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Injects a fault or a pause at the n-th call that a job makes to its store, so that a test can try every n. */
final class FaultInjector {
    /** The job's process is gone: no handler of its own can catch this and clean up. */
    static final class Crash extends Error {
        private static final long serialVersionUID = 1;
    }

    enum Fault {
        /** The call is never made, nor any after it. */
        CRASH,
        /** The call fails, and has no effect. */
        DISK_FULL,
        /** The call has its effect, but seems to fail. */
        REPLY_LOST,
        /** Likewise, and all later calls fail. */
        CONTACT_LOST,
        /** The call seems to fail, and has its effect only when it {@link #arrive}s. */
        DELAYED,
        NONE
    }

    private final int faultyCall;
    private final Fault fault;
    private final Runnable meanwhile;
    private final List<String> calls = new ArrayList<>();
    private final List<Closeable> leases = new ArrayList<>();
    private final List<ThrowingCallable> inFlight = new ArrayList<>();
    private Consumer<String> listener = call -> {};

    private FaultInjector(int faultyCall, Fault fault, Runnable meanwhile) {
        this.faultyCall = faultyCall;
        this.fault = fault;
        this.meanwhile = meanwhile;
    }

    static FaultInjector failing(int call, Fault fault) {
        return new FaultInjector(call, fault, () -> {});
    }

    static FaultInjector none() {
        return failing(Integer.MAX_VALUE, Fault.NONE);
    }

    static FaultInjector pausing(int call, Runnable meanwhile) {
        return new FaultInjector(call, Fault.NONE, meanwhile);
    }

    /** Tells the listener of each call before it is made. */
    FaultInjector telling(Consumer<String> listener) {
        this.listener = listener;
        return this;
    }

    /** Lets a delayed call take effect, and discards its result. */
    void arrive() {
        inFlight.forEach(call -> {
            Throwable unused = catchThrowable(call);
        });
        inFlight.clear();
    }

    synchronized boolean triggered() {
        return calls.size() > faultyCall;
    }

    List<String> calls() {
        return calls;
    }

    /** Releases the job's leases, as when its process ends or stops renewing them. */
    void dropLeases() throws IOException {
        for (Closeable lease : leases) {
            lease.close();
        }
    }

    Store around(Store store) {
        InvocationHandler handler = (proxy, method, arguments) ->
                method.getDeclaringClass() == Object.class || method.getName().matches("root|isTrusted|patience")
                        ? method.invoke(store, arguments)
                        : call(store, method, arguments);
        return (Store) Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    }

    private Object call(Store store, Method method, Object[] arguments) throws Throwable {
        String call = method.getName() + (arguments == null ? "" : List.of(arguments));
        boolean now = number(call) == faultyCall;
        listener.accept(call);
        if (now) {
            meanwhile.run();
        }
        if (fault == Fault.CRASH && triggered()) {
            throw new Crash();
        }
        if (fault == Fault.DISK_FULL && now) {
            throw new IOException("No space left on device");
        }
        if (fault == Fault.CONTACT_LOST && triggered() && !now) {
            throw new IOException("Connection refused");
        }
        if (fault == Fault.DELAYED && now) {
            inFlight.add(() -> invoke(store, method, arguments));
            throw new IOException("Timed out");
        }
        Object result = invoke(store, method, arguments);
        if (now && fault != Fault.NONE) {
            throw new IOException("Connection reset");
        }
        return result;
    }

    /** A commit of many files makes its calls from several threads. */
    private synchronized int number(String call) {
        calls.add(call);
        return calls.size() - 1;
    }

    private Object invoke(Store store, Method method, Object[] arguments) throws Throwable {
        try {
            Object result = method.invoke(store, arguments);
            if (method.getName().equals("lease")) {
                leases.add((Closeable) result);
            }
            return result;
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
