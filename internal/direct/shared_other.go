//go:build !linux || race

package direct

import "net"

// Only Linux shares memory. The race detector could not see that a write to one mapping precedes a read of another.

type sharingOffer struct{ header string }

func newSharingOffer(net.Conn) *sharingOffer             { return nil }
func (*sharingOffer) close()                             {}
func (*sharingOffer) receiveChannel() *sharedChannel     { return nil }
func acceptSharingOffer(net.Conn, string) *sharedChannel { return nil }

type sharedChannel struct{}

func (*sharedChannel) close()                                         {}
func (*sharedChannel) write([]byte, uint64, bool, bool) bool          { return false }
func (*sharedChannel) read(buffer []byte, _ uint64) (int, int, error) { return 0, len(buffer), nil }
func (*sharedChannel) recordSocketRead(uint64)                        {}
