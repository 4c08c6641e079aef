package capture

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnsupportedMajorVersionsAreRefused(t *testing.T) {
	assert.EqualError(t, checkServer(140019, "logical"), "the source is PostgreSQL 14, but capture supports only versions 15 to 18")
	assert.NoError(t, checkServer(150000, "logical"))
	assert.NoError(t, checkServer(180099, "logical"))
	assert.ErrorContains(t, checkServer(190000, "logical"), "PostgreSQL 19")
}
