package node

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/wal"
)

// formatVersionKey has the format.Current of the last binary that has opened the directory. So a role may write its own
// files in that format at once, while the cluster still has a lower version: an earlier release refuses the directory.
const formatVersionKey = "format_version"

const (
	lockFileName       = "lock"
	identityFileName   = "identity"
	stateDirectoryName = "state"
	// identityCopyFileName has the same contents in another disk block.
	identityCopyFileName = "identity.copy"
	// identityCopyCount copies of the identity let a node repair a damaged one by itself.
	identityCopyCount = 3
	// A store directory that holds a single shard names it in releasedShardKey. Opening it renames that key to
	// format1ShardKey, so a release that knows no hosts refuses the directory from then on.
	releasedShardKey = "shard"
	format1ShardKey  = "format_1_shard"
)

// upgradableFormatVersions are accepted for every role.
var upgradableFormatVersions = []string{"1", "2", "3", "4"}

// getIdentity returns the settings that the contents of the node's data directory depend on.
func (n *Node) getIdentity() url.Values {
	identity := getLayoutCounts(n.Config)
	identity.Set("cluster_id", n.Config.ClusterID)
	identity.Set("role", string(n.Spec.Role))
	setNumber := func(key string, value int) { identity.Set(key, strconv.Itoa(value)) }
	setNumber(formatVersionKey, int(format.Current))
	switch n.Spec.Role {
	case cluster.RoleOutbox:
		setNumber("outbox_set", n.Spec.Set)
	case cluster.RoleStore:
		identity.Set("store", string(n.Spec.Store))
		if n.Format1Shard != nil {
			setNumber(format1ShardKey, *n.Format1Shard)
		}
	}
	return identity
}

// openDirectory locks the data directory, checks or writes its identity, and creates the role's subdirectory.
func (n *Node) openDirectory() error {
	root := n.Config.GetNodeDirectory(n.Spec)
	if err := wal.CreateDirectory(n.FS, root); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	lock, err := n.FS.Lock(n.FS.PathJoin(root, lockFileName))
	if err != nil {
		return fmt.Errorf("lock data directory %s (is the node already running?): %w", root, err)
	}
	n.Directory = n.FS.PathJoin(root, stateDirectoryName)
	if err = n.establishIdentity(root); err == nil {
		err = n.recordEmptyDirectory()
	}
	if err == nil {
		err = wal.CreateDirectory(n.FS, n.Directory)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("data directory %s: %w", root, err), lock.Close())
	}
	n.directoryLock = lock
	return nil
}

func (n *Node) establishIdentity(root string) error {
	paths := []string{n.FS.PathJoin(root, identityFileName), n.FS.PathJoin(root, identityCopyFileName)}
	contents := make([]string, len(paths))
	var recorded url.Values
	var readErrors []error
	for index, path := range paths {
		var err error
		if contents[index], err = n.readFile(path); !errors.Is(err, fs.ErrNotExist) {
			readErrors = append(readErrors, err)
		}
		if recorded == nil {
			recorded = decodeIdentity(contents[index])
		}
	}
	if shard, err := strconv.Atoi(cmp.Or(recorded.Get(releasedShardKey), recorded.Get(format1ShardKey))); err == nil {
		n.Format1Shard = &shard
	}
	if recorded.Has(releasedShardKey) {
		recorded.Set(format1ShardKey, recorded.Get(releasedShardKey))
	}
	expected := n.getIdentity()
	// The identity gets the current version before the role writes anything.
	if slices.Contains(upgradableFormatVersions, recorded.Get(formatVersionKey)) {
		recorded.Set(formatVersionKey, expected.Get(formatVersionKey))
	}
	if len(readErrors) == 0 {
		if _, err := n.FS.Stat(n.Directory); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, errors.New("it has data but no identity file; empty it to rebuild the node from its peers"))
		}
	} else if err := compareIdentity(recorded, expected); err != nil {
		return errors.Join(err, errors.Join(readErrors...))
	}
	encoded := encodeIdentity(expected)
	for index, path := range paths {
		if contents[index] == encoded {
			continue
		}
		if recorded != nil && (index == 0 || contents[index] != "") {
			n.Logger.Warn("rewriting an identity file that is damaged or of an older format", "path", path)
		}
		// A full disk must not keep a node from starting while one file is right.
		if err := n.writeIdentityFile(path, encoded); err != nil && !slices.Contains(contents, encoded) {
			return err
		} else if err != nil {
			n.Logger.Warn("cannot write an identity file", "error", err)
		}
	}
	return nil
}

func (n *Node) writeIdentityFile(path, content string) error {
	file, err := n.FS.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := n.FS.Rename(path+".tmp", path); err != nil {
		return err
	}
	return wal.SyncDirectory(n.FS, n.FS.PathDir(path))
}

func encodeIdentity(identity url.Values) string {
	return strings.Repeat(formatIdentityLine(identity.Encode()), identityCopyCount)
}

func formatIdentityLine(fields string) string {
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(fields)))
}

// decodeIdentity returns the first intact copy in content, or nil.
func decodeIdentity(content string) url.Values {
	for line := range strings.Lines(content) {
		fields, _, _ := strings.Cut(line, " ")
		recorded, err := url.ParseQuery(fields)
		if err == nil && strings.HasPrefix(line, strings.TrimSpace(formatIdentityLine(fields))) {
			return recorded
		}
	}
	return nil
}

func compareIdentity(recorded, expected url.Values) error {
	if recorded == nil {
		return errors.New("its identity files are damaged or unreadable; empty the directory to rebuild the node from its peers")
	}
	var differences []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if recorded.Get(key) != expected.Get(key) {
			differences = append(differences, fmt.Sprintf("%s is %q on disk, expected %q", key, recorded.Get(key), expected.Get(key)))
		}
	}
	if len(differences) > 0 {
		return fmt.Errorf("it belongs to another node or configuration: %s", strings.Join(differences, "; "))
	}
	return nil
}

func (n *Node) readFile(path string) (string, error) {
	file, err := n.FS.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	return string(content), err
}
