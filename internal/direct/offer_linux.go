//go:build !race

package direct

import (
	"crypto/rand"
	"crypto/subtle"
	"net"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// listenerPrefix keeps a client from making a server connect to another program's socket.
	listenerPrefix = "@genpin-direct-"
	// memorySeals keep the peer from truncating the memory, after which an access would kill this process.
	memorySeals = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_SEAL
	socketType  = unix.SOCK_SEQPACKET | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	// sharedDescriptorCount are sent: the memory, and the client's inbound and outbound pipes.
	sharedDescriptorCount = 3
	maxSecretBytes        = 64
)

// sharingOffer is a client's request for shared memory. The client listens on an abstract Unix socket, which only a
// server on the same machine reaches. That sends the descriptors there after it has admitted the call, and before it
// answers. Any local process can connect too, so the server proves itself with a secret from the header frame.
//
// Every failure leaves the stream on its socket: a server whose descriptors are not taken sees its pipes end.
type sharingOffer struct {
	listener int
	secret   string
	// header is the value of sharingKey.
	header string
}

// newSharingOffer returns nil unless conn may end on this machine.
func newSharingOffer(conn net.Conn) *sharingOffer {
	local, localErr := netip.ParseAddrPort(conn.LocalAddr().String())
	remote, remoteErr := netip.ParseAddrPort(conn.RemoteAddr().String())
	isLocal := local.Addr() == remote.Addr() || remote.Addr().IsLoopback()
	if localErr != nil || remoteErr != nil || !isLocal {
		return nil
	}
	listener, err := unix.Socket(unix.AF_UNIX, socketType, 0)
	if err != nil {
		return nil
	}
	name := rand.Text()
	if unix.Bind(listener, &unix.SockaddrUnix{Name: listenerPrefix + name}) != nil || unix.Listen(listener, 1) != nil {
		closeDescriptors(listener)
		return nil
	}
	secret := rand.Text()
	return &sharingOffer{listener, secret, strings.Join([]string{local.String(), name, secret}, " ")}
}

func (o *sharingOffer) close() { closeDescriptors(o.listener) }

// receiveChannel returns the client's end if the server has sent it, and otherwise nil. It does not wait.
func (o *sharingOffer) receiveChannel() *sharedChannel {
	connection, _, err := unix.Accept4(o.listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	if err != nil {
		return nil
	}
	defer closeDescriptors(connection)
	secret := make([]byte, maxSecretBytes)
	control := make([]byte, unix.CmsgSpace(4*sharedDescriptorCount))
	secretBytes, controlBytes, _, _, err := unix.Recvmsg(connection, secret, control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil
	}
	var descriptors []int
	if messages, _ := unix.ParseSocketControlMessage(control[:controlBytes]); len(messages) > 0 {
		descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	isFromServer := subtle.ConstantTimeCompare(secret[:secretBytes], []byte(o.secret)) == 1
	if !isFromServer || len(descriptors) != sharedDescriptorCount || !isSealedMemory(descriptors[0]) {
		closeDescriptors(descriptors...)
		return nil
	}
	defer closeDescriptors(descriptors[0])
	channel, _ := newSharedChannel(descriptors[0], descriptors[1], descriptors[2], false)
	return channel
}

func isSealedMemory(descriptor int) bool {
	var status unix.Stat_t
	seals, err := unix.FcntlInt(uintptr(descriptor), unix.F_GET_SEALS, 0)
	return err == nil && seals&memorySeals == memorySeals && unix.Fstat(descriptor, &status) == nil && status.Size == 2*ringBytes
}

// acceptSharingOffer returns the server's end for the header of an offer that has arrived on conn, or nil.
func acceptSharingOffer(conn net.Conn, header string) *sharedChannel {
	fields := strings.Fields(header)
	// Another address means a proxy, which the stream must not bypass.
	if len(fields) != 3 || fields[0] != conn.RemoteAddr().String() || len(fields[2]) > maxSecretBytes {
		return nil
	}
	connection, err := unix.Socket(unix.AF_UNIX, socketType, 0)
	if err != nil {
		return nil
	}
	defer closeDescriptors(connection)
	if unix.Connect(connection, &unix.SockaddrUnix{Name: listenerPrefix + fields[1]}) != nil {
		return nil
	}
	memoryFile, err := unix.MemfdCreate("genpin-direct", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil
	}
	defer closeDescriptors(memoryFile)
	if unix.Ftruncate(memoryFile, 2*ringBytes) != nil {
		return nil
	}
	if _, err := unix.FcntlInt(uintptr(memoryFile), unix.F_ADD_SEALS, memorySeals); err != nil {
		return nil
	}
	// Each end of a pipe has its own flags, so the client cannot make the server's calls block.
	var toServer, toClient [2]int
	if unix.Pipe2(toServer[:], unix.O_NONBLOCK|unix.O_CLOEXEC) != nil {
		return nil
	}
	if unix.Pipe2(toClient[:], unix.O_NONBLOCK|unix.O_CLOEXEC) != nil {
		closeDescriptors(toServer[:]...)
		return nil
	}
	defer closeDescriptors(toClient[0], toServer[1])
	channel, err := newSharedChannel(memoryFile, toServer[0], toClient[1], true)
	if err != nil {
		return nil
	}
	rights := unix.UnixRights(memoryFile, toClient[0], toServer[1])
	if unix.Sendmsg(connection, []byte(fields[2]), rights, nil, unix.MSG_NOSIGNAL) != nil {
		channel.close()
		return nil
	}
	return channel
}
