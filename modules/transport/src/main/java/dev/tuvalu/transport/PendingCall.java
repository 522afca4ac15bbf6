package dev.tuvalu.transport;

import com.google.protobuf.MessageLite;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.RpcMethod;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The caller's side of one call. The first outcome completes the future, and cancels the timeout. */
final class PendingCall<R extends MessageLite> {
    private final String address;
    private final RpcMethod<?, R> method;
    private final Duration timeout;
    private final CompletableFuture<R> future = new CompletableFuture<>();
    private @Nullable Future<?> timer;

    PendingCall(String address, RpcMethod<?, R> method, Duration timeout) {
        this.address = address;
        this.method = method;
        this.timeout = timeout;
    }

    String getAddress() {
        return address;
    }

    RpcMethod<?, R> getMethod() {
        return method;
    }

    CompletableFuture<R> getFuture() {
        return future;
    }

    /** Starts the timeout; call this before any other thread can complete the call. */
    void startTimer(EventLoop loop, Runnable onTimeout) {
        timer = loop.schedule(
                () -> {
                    onTimeout.run();
                    failAsUnavailable("no response within %d ms".formatted(timeout.toMillis()));
                },
                TimeUnit.NANOSECONDS.convert(timeout),
                TimeUnit.NANOSECONDS);
    }

    void completeFromFrame(Frame.Received frame) {
        try {
            completeCall(frame.parseResponse(method.responseParser()));
        } catch (RuntimeException error) {
            failCall(MethodRegistry.toFailure(method.name(), error));
        }
    }

    void completeCall(R response) {
        cancelTimer();
        future.complete(response);
    }

    void failCall(TuvaluException failure) {
        cancelTimer();
        future.completeExceptionally(failure);
    }

    void failAsUnavailable(String reason) {
        failCall(new NoResponseException("%s to %s failed: %s".formatted(method.name(), address, reason)));
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
