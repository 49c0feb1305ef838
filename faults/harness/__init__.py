"""What the fault scripts share. Each folder of scripts has a link to this one, so that a script runs by its path."""
