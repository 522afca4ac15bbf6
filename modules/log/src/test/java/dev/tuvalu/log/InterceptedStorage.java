package dev.tuvalu.log;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Wraps a storage so that a test can delay or fail the next call of a method, identified by its name. */
final class InterceptedStorage {
    record Call(String method, Object firstArgument) {}

    private final Map<String, Function<Supplier<CompletableFuture<?>>, CompletableFuture<?>>> interceptors =
            new HashMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final Storage storage;

    InterceptedStorage(Storage delegate) {
        storage = new Storage(
                createProxy(MetadataStore.class, delegate.metadata()),
                createProxy(LedgerStore.class, delegate.ledgers()));
    }

    Storage getStorage() {
        return storage;
    }

    /** Returns the first argument of each call of {@code method} so far. */
    List<Object> listCalls(String method) {
        return calls.stream()
                .filter(call -> call.method().equals(method))
                .map(Call::firstArgument)
                .toList();
    }

    /** Lets the next call take effect, and withholds its response until the returned action runs. */
    Runnable holdResponse(String method) {
        var released = new CompletableFuture<Boolean>();
        interceptors.put(method, call -> call.get().thenCombine(released, (value, _) -> value));
        return () -> released.complete(true);
    }

    /** Fails the next call at once. It takes effect if the returned action runs. */
    Runnable failRequest(String method) {
        var released = new CompletableFuture<Boolean>();
        interceptors.put(method, call -> {
            var _ = released.thenCompose(_ -> call.get());
            return createFailure();
        });
        return () -> released.complete(true);
    }

    /** Lets the next call take effect, and then fails it. */
    void failResponse(String method) {
        interceptors.put(method, call -> call.get().thenCompose(_ -> createFailure()));
    }

    void replaceResponse(String method, Object response) {
        interceptors.put(method, call -> call.get().thenApply(_ -> response));
    }

    private static CompletableFuture<Object> createFailure() {
        return CompletableFuture.failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "Injected failure"));
    }

    private <T> T createProxy(Class<T> type, T delegate) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (method.getReturnType() != CompletableFuture.class) {
                return method.invoke(delegate, arguments);
            }
            calls.add(new Call(method.getName(), arguments == null ? "" : arguments[0]));
            var interceptor = interceptors.remove(method.getName());
            Supplier<CompletableFuture<?>> call = () -> invokeMethod(delegate, method, arguments);
            return interceptor == null ? call.get() : interceptor.apply(call);
        });
    }

    private CompletableFuture<?> invokeMethod(Object delegate, Method method, Object[] arguments) {
        try {
            return ((CompletableFuture<?>) method.invoke(delegate, arguments))
                    .thenApply(value ->
                            value instanceof LedgerWriter writer ? createProxy(LedgerWriter.class, writer) : value);
        } catch (ReflectiveOperationException error) {
            throw new LinkageError(method.getName(), error);
        }
    }
}
