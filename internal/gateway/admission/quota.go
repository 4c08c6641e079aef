package admission

// Share is one client's use of a Quota. The zero value holds nothing.
type Share struct{ used int }

// Quota is memory or a number of permits that clients share. Any client may use all of Limit. Beyond it, only clients that hold less than an
// equal share get more, up to twice Limit.
type Quota struct {
	Limit int

	used        int
	holderCount int
}

// HasRoom reports whether the owner of share may hold more.
func (q *Quota) HasRoom(share *Share) bool {
	return q.used < q.Limit || !q.IsExhausted() && q.IsBelowEqualShare(share, 0)
}

// IsExhausted reports whether no client has room.
func (q *Quota) IsExhausted() bool { return q.used >= 2*q.Limit }

// IsBelowEqualShare reports whether share and size together are less than an equal share of Limit.
func (q *Quota) IsBelowEqualShare(share *Share, size int) bool {
	return (share.used+size)*q.holderCount < q.Limit
}

// Acquire charges a positive size to share, even if there is no room.
func (q *Quota) Acquire(share *Share, size int) {
	if share.used == 0 {
		q.holderCount++
	}
	share.used += size
	q.used += size
}

// Release reverts an Acquire.
func (q *Quota) Release(share *Share, size int) {
	share.used -= size
	q.used -= size
	if share.used == 0 {
		q.holderCount--
	}
}
