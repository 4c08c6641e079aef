# K1370: words were glued to their neighbours

**Found** by two testers (models) on real processes.

**How it shows.** "404" did not find "エラー404", nor "Galaxy" "Galaxy™". A word of 65 bytes found others with its beginning.

**Cause.** Unicode gives the prolonged sound mark no script, so it began a Latin word. NFKC turned symbols into letters before the split. Terms were truncated.

**Fix.** [From format version 5 on](../search-rules-by-generation.md):

- The signs of Japanese without a script count as Japanese.
- A word has parts where it changes between symbols, Hangul and other letters. The whole and the parts are terms, so "CO2" still finds "CO₂". A plain split would have lost that.
- A combining mark begins no word. A keycap's frame and the letter apostrophe separate words.
- A long term ends in its hash.

A test pins the Unicode tables of Go and `x/text`, so that a new toolchain cannot change answers unnoticed.

**Cost.** A text that is not ASCII takes one more pass, which was not timed. Inserts of ASCII texts took 18 to 21 µs before, and 19 to 22 µs after.

**Tests.** `TestNeighbouringCharactersHideNoWord`, `TestLongWordsWithOneBeginningDiffer`, `TestUnicodeTablesArePinned`.
