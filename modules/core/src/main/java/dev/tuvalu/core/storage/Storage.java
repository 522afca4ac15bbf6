package dev.tuvalu.core.storage;

/** The two stores that hold all durable state. */
public record Storage(MetadataStore metadata, LedgerStore ledgers) {}
