package security

import (
	"context"
)

// Admission is the result of authorizing one call.
type Admission struct {
	grant *Grant
	// lifetime is that of the rights which admitted the call. It is nil if no token did.
	lifetime context.Context
}

type grantKey struct{}

// BindCall returns the context of the admitted call, which carries its grant. ctx must end with the call.
//
// Once the token loses a right, disconnect is called, and then the context ends. The call may have taken effect by then,
// so it must end like a lost connection, and not with a refusal. The client's next call meets the token's new rights.
func (a Admission) BindCall(ctx context.Context, disconnect func()) context.Context {
	ctx = context.WithValue(ctx, grantKey{}, a.grant)
	if a.lifetime == nil {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(a.lifetime, func() {
		disconnect()
		cancel()
	})
	context.AfterFunc(ctx, func() { stop() })
	return ctx
}

// GetGrant returns the grant of a call. It permits nothing unless ctx derives from BindCall.
func GetGrant(ctx context.Context) *Grant {
	if grant, _ := ctx.Value(grantKey{}).(*Grant); grant != nil {
		return grant
	}
	return &Grant{}
}
