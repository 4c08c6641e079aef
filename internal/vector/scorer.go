package vector

// Scorer compares one query with vectors that are in no index. Its scores have the same bits as those of a Searcher,
// so both can be merged into one ranking. It is not safe for concurrent use.
type Scorer struct {
	space  space
	query  operand
	row    operand
	padded []float32
}

// NewScorer returns the Scorer of query. An error wraps ErrInvalidArgument.
func NewScorer(options Options, query []float32) (*Scorer, error) {
	space, err := newSpace(options)
	if err != nil {
		return nil, err
	}
	s := &Scorer{space: space, query: space.newOperand(), row: space.newOperand(), padded: make([]float32, space.width)}
	return s, s.widenVector(&s.query, query)
}

// ComputeScore returns the score of vector. An error wraps ErrInvalidArgument.
func (s *Scorer) ComputeScore(vector []float32) (float32, error) {
	if err := s.widenVector(&s.row, vector); err != nil {
		return 0, err
	}
	return s.space.computeScore(&s.query, s.padded, s.row.norm), nil
}

// widenVector sets padded and target from vector.
func (s *Scorer) widenVector(target *operand, vector []float32) error {
	if err := s.space.validateVector(vector); err != nil {
		return err
	}
	copy(s.padded, vector)
	target.widen(s.space.kernels, s.padded)
	return nil
}
