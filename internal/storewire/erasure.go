package storewire

// ErasureSubkey makes a delete an erasure of its key (package erasure). No row of any store has this subkey, because no
// UTF-8 text has the byte.
const ErasureSubkey = "\xfe"

// IsErasure reports whether subkey is that of an erasure.
func IsErasure(subkey []byte) bool { return string(subkey) == ErasureSubkey }
