package storewire

// IndexKeyPrefix begins the key of the rows of the document store that hold index definitions (package definition).
// No UTF-8 text has this byte, so no id of a document does.
const IndexKeyPrefix = 0xfe

// IsIndexKey reports whether key, of the document store, holds index definitions.
func IsIndexKey(key []byte) bool { return len(key) > 0 && key[0] == IndexKeyPrefix }
