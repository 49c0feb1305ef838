# A refusal quotes what another service has put

A model that tested 0.6.0 found it. Two puts met in a `binop`, whose expression failed on the pair. The seller was told the buyer's value.

`Blame` counted only stored items as others' when it chose the words. Another put now counts too, so the refusal names the expression and no value. `refusal_quotes_other_writers_value` shows it, and is a guard.
