package keyword

// Rules say how texts are split and scored. They belong to a generation, because replicas of two releases must agree.
// Any change of a term or a score therefore needs new Rules and a format version.
type Rules uint8

// The rules.
const (
	CurrentRules Rules = iota
	// Format4Rules are those of the generations before format version 5.
	Format4Rules
)

// SelectRules returns the Rules of a generation.
func SelectRules(isBeforeFormat5 bool) Rules {
	if isBeforeFormat5 {
		return Format4Rules
	}
	return CurrentRules
}
