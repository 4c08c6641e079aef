package fault

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxSegmentBytes is the unit in which the connections of a link take turns.
	maxSegmentBytes = 32 << 10
	// maxSegmentsInFlight is the window of one direction: 16 MiB, which fills 2 Gbit/s at a round trip of 66 ms.
	maxSegmentsInFlight = 512
	// maxTransmitBacklog is how far one connection may reserve its link's bandwidth in advance.
	maxTransmitBacklog = 2 * time.Millisecond
)

var segmentPool = sync.Pool{New: func() any { return new([]byte) }}

// segment is data in flight. A segment without data is the end of the stream.
type segment struct {
	data        *[]byte
	arrivalTime time.Time
}

// delayedConn is one end of a pipe, whose other end two delayLines join to a socket. The pipe provides the deadlines.
type delayedConn struct {
	net.Conn
	socket net.Conn
}

// newDelayedConn takes over socket, also if it fails.
func newDelayedConn(l *link, socket net.Conn) (net.Conn, error) {
	callerEnd, linkEnd := net.Pipe()
	outboundErr := startDelayLine(l, &l.outbound, linkEnd, socket)
	inboundErr := startDelayLine(l, &l.inbound, socket, linkEnd)
	if err := errors.Join(outboundErr, inboundErr); err != nil {
		return nil, errors.Join(err, callerEnd.Close(), socket.Close())
	}
	return delayedConn{Conn: callerEnd, socket: socket}, nil
}

func (c delayedConn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

func (c delayedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// delayLine carries one direction of a connection. Its segments arrive in order, none before its arrival time.
type delayLine struct {
	segments chan segment
	// alarm notifies rang. A timer of the Go runtime would add up to a millisecond to each direction.
	alarm wait.Alarm
	rang  chan struct{}
}

// startDelayLine copies source to destination over direction, and closes destination after the end of source.
func startDelayLine(l *link, direction *linkDirection, source, destination net.Conn) (err error) {
	line := &delayLine{segments: make(chan segment, maxSegmentsInFlight), rang: make(chan struct{}, 1)}
	if line.alarm, err = wait.NewAlarm(context.Background(), func() { wait.Notify(line.rang) }); err != nil {
		return err
	}
	go line.transmitSegments(l, direction, source)
	go line.deliverSegments(destination)
	return nil
}

func (d *delayLine) transmitSegments(l *link, direction *linkDirection, source net.Conn) {
	defer close(d.segments)
	buffer := make([]byte, maxSegmentBytes)
	for {
		byteCount, err := source.Read(buffer)
		sentTime, arrivalTime := l.schedule(direction, byteCount)
		if byteCount > 0 {
			data := segmentPool.Get().(*[]byte)
			*data = append((*data)[:0], buffer[:byteCount]...)
			d.segments <- segment{data: data, arrivalTime: arrivalTime}
		}
		if err != nil {
			d.segments <- segment{arrivalTime: arrivalTime}
			return
		}
		time.Sleep(time.Until(sentTime) - maxTransmitBacklog)
	}
}

// deliverSegments discards what destination refuses. The opposite line reads that failure, and ends the connection.
func (d *delayLine) deliverSegments(destination net.Conn) {
	defer destination.Close()
	defer d.alarm.Close()
	for next := range d.segments {
		for delay := time.Until(next.arrivalTime); delay > 0; delay = time.Until(next.arrivalTime) {
			d.alarm.Set(delay)
			<-d.rang
		}
		if next.data != nil {
			_, _ = destination.Write(*next.data)
			segmentPool.Put(next.data)
		}
	}
}
