"""The audit of features that are used together."""
