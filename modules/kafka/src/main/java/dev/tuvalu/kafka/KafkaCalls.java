package dev.tuvalu.kafka;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats calls to Kafka until they succeed or fail permanently. Thread-safe. */
final class KafkaCalls {
    /** A broker that has just started reports every topic as absent, until its controller sends the metadata. */
    static final int MAX_ABSENT_TOPIC_RESPONSES = 120;

    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaCalls.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final RateLimiter WARNINGS = RateLimiter.create(/* permitsPerSecond= */ 0.1);

    private KafkaCalls() {}

    static <R> R retryCall(Supplier<R> call) {
        return retryCall(call, RETRY_DELAY);
    }

    static <R> R retryCall(Supplier<R> call, Duration retryDelay) {
        int absentTopicCount = 0;
        while (true) {
            try {
                return call.get();
            } catch (KafkaException error) {
                Throwable cause = error instanceof RetriableException ? error : error.getCause();
                if (!(cause instanceof RetriableException)) {
                    throw error;
                }
                absentTopicCount = cause instanceof UnknownTopicOrPartitionException ? absentTopicCount + 1 : 0;
                if (absentTopicCount == MAX_ABSENT_TOPIC_RESPONSES) {
                    // Without a cause, an enclosing call does not repeat this one.
                    throw new KafkaException(error.getMessage());
                }
                if (WARNINGS.tryAcquire()) {
                    LOGGER.warn("Retrying a call to Kafka: {}", TopicConsumer.describeCauses(error));
                }
                Uninterruptibles.sleepUninterruptibly(retryDelay);
            }
        }
    }
}
