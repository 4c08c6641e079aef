package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/security"
)

type certificatesResult struct {
	TLSDirectory string `json:"tls_directory"`
	CAFile       string `json:"ca_file"`
	TokenFile    string `json:"token_file"`
}

func newCertificatesCommand() *cobra.Command {
	var (
		configPath string
		extraHosts []string
		joining    cluster.Node
	)
	command := &cobra.Command{
		Use:   "certificates --config FILE",
		Short: "Generate or renew a cluster's certificates, and generate its tokens",
		Long: `Write a certificate for every node into security.tls_directory, and tokens into security.token_file.
An existing authority, private key or token file is kept, so the command can be repeated to renew
certificates or after adding a node.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := cluster.Load(configPath)
			if err != nil {
				return err
			}
			var hosts []string
			if command.Flags().Changed("hosts") {
				hosts = append([]string{}, trimElements(extraHosts)...)
			}
			if joining.Name == "" {
				err = security.Generate(config, hosts)
			} else if err = cluster.CheckNode(joining.Name, joining.Address); err == nil {
				joining.HTTPAddress = cmp.Or(joining.HTTPAddress, joining.Address)
				err = security.IssueNodeCertificate(config, &joining)
			}
			if err != nil {
				return err
			}
			directory := config.Security.TLSDirectory
			result := certificatesResult{TLSDirectory: directory, CAFile: security.GetAuthorityPath(directory), TokenFile: config.Security.TokenFile}
			return printResult(command, result, func(writer io.Writer, result certificatesResult) {
				fmt.Fprintf(writer, "certificates\t%s\nauthority for clients\t%s\ntokens\t%s\n", result.TLSDirectory, result.CAFile, result.TokenFile)
			})
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "cluster file")
	command.Flags().StringSliceVar(&extraHosts, "hosts", nil, "further names or IP addresses under which clients reach the nodes, such as a load balancer's (default: those of the existing certificates)")
	command.Flags().StringVar(&joining.Name, "node", "", "write only the certificate of this node, which joins with --join and is not in the file")
	command.Flags().StringVar(&joining.Address, "address", "", "with --node: its --address")
	command.Flags().StringVar(&joining.HTTPAddress, "http-address", "", "with --node: its --http-address, if that has another host")
	command.MarkFlagsRequiredTogether("node", "address")
	command.MarkFlagsMutuallyExclusive("node", "hosts")
	requireFlags(command, "config")
	return command
}
