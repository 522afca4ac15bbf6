/** Decodes JSON requests and validates requests against the schema, for the public server and the Kafka consumer. */
package dev.tuvalu.request;
