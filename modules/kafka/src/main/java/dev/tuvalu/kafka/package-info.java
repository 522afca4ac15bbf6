/**
 * Trains a cluster on a Kafka topic. The cluster stores each partition's offset atomically with its events, and refuses a
 * batch that starts elsewhere. No offset in Kafka is needed to prevent a duplicate or a gap.
 *
 * <p>One thread polls Kafka. A pool decodes the batches concurrently, and saves those of each partition in order.
 */
package dev.tuvalu.kafka;
