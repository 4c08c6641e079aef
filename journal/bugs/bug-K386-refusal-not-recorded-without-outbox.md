# K386: capture forgot two primaries that it saw while the outbox failed

Suspected from reading the fix of [K381](bug-K381-capture-takes-remaining-fenced-primary.md), and confirmed by a developer (a model) with the test below.

**How it showed.** With a hidden fence, capture reached two primaries while `GetStream` failed. When the outbox answered again and only the fenced server ran, capture took it.

**Cause.** The record of the refusal needs the saved timeline, and the error of reading that returned first.

**Fix.** Capture keeps the refused servers until it has read the timeline.

**Test.** `TestRefusalOfPrimariesIsRecordedWhileTheOutboxFails`.

**Cost.** None beyond that of K381.
