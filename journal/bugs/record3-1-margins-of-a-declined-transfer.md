# record3-1: the manual misstated the margins of a declined transfer

**Found by** a model tester with its own serial model.

**Symptom.** docs/margin.md said that `insufficient_position` returns the margins that the transfer would have led to. It returns the current ones, since no such transfer exists.

**Fix.** The manual is corrected. The service is unchanged, and `verification/model.py` compares these replies.
