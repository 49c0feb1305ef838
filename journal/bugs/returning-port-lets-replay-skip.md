# A replay doubled lines, if its port was missing from the dividing deploy

- **Found by** a model that tested 0.6.0, with `faults/exactly_once/returning_port_lets_replay_skip.py`.
- **How it showed.** One deploy changed the count and renamed the port, and the next gave the name back. The repeat of an import then went by the old partitions' numbers.
- **Cause.** A new division ended generations and marked numbers only at the ports that run.
- **Fix.** It does so at closed ports too.
- **Cost.** It needs level 4. Before that, a new division that leaves out a put port is refused.
- **Test.** The script, which is a guard. For level 3, the script with `--old`, and `DivisionTest`.
