# TR2. A decimal from Parquet was always true in a template

**Found by** an independent tester of the fixes of data, a model.

**How it showed.** With `{% if m.weight %}`, all 200 answers of weight 0 were trained on.

**Cause.** A conversation is rendered with two stand-ins for such a value, and accepted if the texts agree. Both were true.

**Fix.** One of the renderings has the decimal's own value, so an accepted text is the right one.

**Test.** `one_of_the_two_renderings_has_a_decimals_own_value`.

**Cost.** None. A template that only asks whether a time is a string still gets no refusal.
