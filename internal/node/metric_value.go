package node

// ConvertBool returns the value of a gauge that reports a condition: 1 or 0.
func ConvertBool[Value uint64 | float64](isTrue bool) Value {
	if isTrue {
		return 1
	}
	return 0
}
