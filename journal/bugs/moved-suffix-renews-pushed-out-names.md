# Any moved suffix has pushed-out names asked for again

**Fixed.** Found by an independent check of the fixes for wanted names.

**How it showed.** By reading only.

**Cause.** A wish that a resolver had met was marked by its count of tries, and a move of any suffix cleared all counts.

**Fix.** The mark is a row of its own, which only a change of a zone above the name, or a preload, clears.

**Test.** `WishesTest`.

**Cost.** One more row for each such name.

The test covers the rows alone, and the fault was never reproduced.
