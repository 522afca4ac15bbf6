package dev.tuvalu.core.runtime;

import java.util.function.Consumer;

/** Receives the messages of one stream, in order and on any thread. It must not block. */
public interface StreamListener<M> {
    void handleMessage(M message);

    /**
     * Called at most once, when the other end or the transport closes the stream. A peer that is paused or unreachable
     * may instead leave the stream open and without messages.
     */
    void handleClose(String reason);

    /** Returns a listener that runs the callbacks on {@code loop}. */
    static <M> StreamListener<M> runOnLoop(EventLoop loop, Consumer<M> onMessage, Consumer<String> onClose) {
        return new StreamListener<>() {
            @Override
            public void handleMessage(M message) {
                loop.execute(() -> onMessage.accept(message));
            }

            @Override
            public void handleClose(String reason) {
                loop.execute(() -> onClose.accept(reason));
            }
        };
    }
}
