package postgres

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnsupportedMajorVersionsAreRefused(t *testing.T) {
	assert.EqualError(t, checkServerSettings(140019, "logical"), "the source is PostgreSQL 14, but capture supports only versions 15 to 18")
	assert.NoError(t, checkServerSettings(150014, "logical"))
	assert.NoError(t, checkServerSettings(180099, "logical"))
	assert.ErrorContains(t, checkServerSettings(190000, "logical"), "PostgreSQL 19")
}

func TestMinorVersionsWithDecodingBugsAreRefused(t *testing.T) {
	for version, expected := range map[int]string{150005: "to 15.14", 150013: "to 15.14", 160001: "to 16.10", 160009: "to 16.10", 170005: "to 17.6"} {
		assert.ErrorContains(t, checkServerSettings(version, "logical"), expected)
	}
	for _, version := range []int{150014, 160010, 170006, 180000} {
		assert.NoError(t, checkServerSettings(version, "logical"))
	}
}

func TestStandbyNamesThatMatchCapture(t *testing.T) {
	for _, names := range []string{"*", `"*"`, "ANY 1 (*)", "FIRST 2 (a,*)", `a, "Genpin Capture"`} {
		assert.True(t, matchesStandbyName(names, "genpin capture"), names)
	}
	for _, names := range []string{"", "walreceiver", "ANY 1 (genpin, capture)", `"a,*"`, `"a""*"`, `""`} {
		assert.False(t, matchesStandbyName(names, "genpin capture"), names)
	}
}
