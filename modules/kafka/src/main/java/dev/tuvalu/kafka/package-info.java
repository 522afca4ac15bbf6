/**
 * Trains a cluster on a Kafka topic. The cluster stores each partition's offset atomically with its events, and refuses a
 * batch that starts below it. Nothing in this package, and no offset in Kafka, is needed to prevent a duplicate.
 *
 * <p>One thread polls Kafka. A pool decodes the batches concurrently, and saves those of each partition in order.
 */
package dev.tuvalu.kafka;
