package storewire

// MarkPrefix begins the stored value of an invalid item. The encoded MarkInvalid follows it.
//
// No valid value has this prefix. As a protobuf tag it has the undefined wire type 7, and as the header of a packed
// row it exceeds limits.MaxColumnsPerGroup.
const MarkPrefix = "\xff\xff\xff"

// IsMark reports whether a stored value is the mark of an invalid item.
func IsMark(value []byte) bool {
	return len(value) >= len(MarkPrefix) && string(value[:len(MarkPrefix)]) == MarkPrefix
}
