package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"github.com/bilmora/genpin/internal/yamlfile"
)

// Load reads a cluster file.
func Load(path string) (*Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	config, err := Parse(path, content)
	if err == nil {
		config.Path = path
	}
	return config, err
}

// Parse decodes the content of the cluster file at path. Relative paths in it are relative to that file.
func Parse(path string, content []byte) (*Config, error) {
	config := newDefaultConfig()
	if err := yamlfile.Decode("cluster file", path, content, config); err != nil {
		return nil, err
	}
	if err := config.complete(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Marshal encodes the configuration as a cluster file.
func (c *Config) Marshal() ([]byte, error) {
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(c), encoder.Close())
	return content.Bytes(), err
}

// Save writes the configuration to path as a cluster file. A data directory beside the file is written as a
// relative path, so that both can be moved together.
func (c *Config) Save(path string) error {
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	portable := *c
	if c.BackupURL == c.getDefaultBackupURL() {
		portable.BackupURL = ""
	}
	if relative, err := filepath.Rel(baseDirectory, c.DataDirectory); err == nil && filepath.IsLocal(relative) {
		portable.DataDirectory = relative
	}
	content, err := portable.Marshal()
	if err != nil {
		return fmt.Errorf("encode cluster file %s: %w", path, err)
	}
	return os.WriteFile(path, content, 0o600)
}
