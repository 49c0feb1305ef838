# A retired name outlives its partitioning

Names that hold nothing move to rows on disk. Two things looked only at the lanes in memory, and no release had either.

- A new count of partitions ended the lanes' generations, and not the rows'. Rewriting every row would take as long as the port has names. So the port logs an *era*,
  each row carries the era in which it was written, and a row of an earlier one is read with the era as its generation.
- A port that no longer runs did not know its retired names, so the repeat of a put at or below `done` got 404, or 421 at a partition that had gone, in place of 410.
  A closed session now reads the runs before it opens.

`faults/exactly_once/retired_name_outlives_repartition.py` has both.
