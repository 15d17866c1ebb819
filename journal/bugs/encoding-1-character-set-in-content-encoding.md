# encoding-1: `Content-Encoding: UTF-8` got 415

**Found by** a model review, as a regression of [reports2-9](reports2-9-partial-put-activated.md). It was never released.

**Symptom.** The gateway refused a body with that header, which release 0.5 accepted.

**Cause.** It accepted only `identity`. Some HTTP libraries put the character set there.

**Fix.** `UTF-8`, `UTF8` and `US-ASCII` are accepted too, since the bytes are then what the gateway reads. Every other value still gets 415.

**Test.** `content_encoding_may_name_the_character_set_but_no_transformation`.
