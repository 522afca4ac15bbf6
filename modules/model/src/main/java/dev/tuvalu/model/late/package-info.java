/** Keeps late labels from raising predictions above the rate that the event counts support. See journal/late-label-limit.md. */
@NullMarked
package dev.tuvalu.model.late;

import org.jspecify.annotations.NullMarked;
