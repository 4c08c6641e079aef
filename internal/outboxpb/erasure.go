package outboxpb

// BeginsErasureRound reports whether the cut is the first of a round of erasure.
func (c *Cut) BeginsErasureRound() bool { return c.Erasure.GetRoundGeneration() == c.Generation }
