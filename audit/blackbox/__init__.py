"""A check of the promises that uses only the command line and HTTP."""
