package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
)

// operatorFlags are those of the commands that call the nodes' internal services.
type operatorFlags struct {
	configPath string
	contacts   []string
}

func (f *operatorFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.configPath, "config", "", "cluster file; with TLS, its tls_directory must have the operator certificate")
	command.Flags().StringSliceVar(&f.contacts, "contact", nil, "gRPC addresses of nodes to ask, if none of the cluster file's is left")
	requireFlags(command, "config")
}

// memberRow is one node in the result of every member command.
type memberRow struct {
	Name string       `json:"name"`
	Role cluster.Role `json:"role"`
	// Set is nil except for an outbox node.
	Set     *int   `json:"set,omitempty"`
	ID      uint64 `json:"id,omitempty"`
	Address string `json:"address"`
	Site    string `json:"site,omitempty"`
	State   string `json:"state"`
	// Successor replaces a leaving member.
	Successor string `json:"successor,omitempty"`
}

type memberResult struct {
	Members []memberRow `json:"members"`
}

// memberOptions has the flags of the member commands.
type memberOptions struct {
	operatorFlags
	timeout    time.Duration
	skipsWait  bool
	isObserver bool
	// added has the flags that describe a new node.
	added cluster.Node
}

// memberPlan is a change, and the view that records it.
type memberPlan struct {
	viewIndex int
	change    membership.Change
}

func newMemberCommand() *cobra.Command {
	parent := newParentCommand("member", "List, add, remove or replace outbox nodes, coordinators and gateways while the cluster serves")
	parent.Long = parent.Short + `.
A group needs a leader for a change. A recorded change continues after --timeout. A new address needs a new name.
The flags of a new member default to its entry in FILE.
Adding a member that is leaving cancels its removal.`
	list, _ := newMemberSubcommand(&cobra.Command{Use: "list --config FILE", Short: "List the members", Args: cobra.NoArgs}, nil)
	add, addOptions := newMemberSubcommand(&cobra.Command{
		Use:   "add NAME --role ROLE --address HOST:PORT --config FILE",
		Short: "Add a member, and wait until it votes",
		Long: `Start the node before or after this command, with --join or with a cluster file that lists it. It copies the log, and
votes once it has caught up. If FILE lists NAME, the flags default to that entry. Repeating the command is safe.`,
		Args: cobra.ExactArgs(1),
	}, (*memberOptions).planAddition)
	add.Flags().StringVar((*string)(&addOptions.added.Role), "role", "", "outbox, coordinator or gateway")
	add.Flags().IntVar(&addOptions.added.Set, "set", 0, "the set of an outbox node")
	add.Flags().BoolVar(&addOptions.isObserver, "observer", false,
		"the outbox node never votes, and only passes the log on to the store hosts of its site")
	remove, _ := newMemberSubcommand(&cobra.Command{
		Use:   "remove NAME --config FILE",
		Short: "Remove a member, and wait until it may be stopped",
		Long: `NAME may be running or lost. It keeps its vote while the group would have no majority without it.
Removing the successor of a replacement cancels that replacement. Repeating the command is safe.`,
		Args: cobra.ExactArgs(1),
	}, (*memberOptions).planRemoval)
	replace, replaceOptions := newMemberSubcommand(&cobra.Command{
		Use:   "replace OLD NEW --address HOST:PORT --config FILE",
		Short: "Replace a member by a new one, and wait until the old one may be stopped",
		Long: `OLD may be running or lost. NEW gets its role, its outbox set and, by default, its site. Start NEW as for
"genpin member add". Repeating the command is safe.`,
		Args: cobra.ExactArgs(2),
	}, (*memberOptions).planReplacement)
	for command, options := range map[*cobra.Command]*memberOptions{add: addOptions, replace: replaceOptions} {
		command.Flags().StringVar(&options.added.Address, "address", "", "where other nodes reach the new node's gRPC port")
		command.Flags().StringVar(&options.added.Site, "site", "", "the new node's site, if the cluster has sites")
	}
	parent.AddCommand(list, add, remove, replace)
	return parent
}

type memberPlanner func(options *memberOptions, config *cluster.Config, members membership.Cluster, names []string) (memberPlan, error)

// newMemberSubcommand completes a command that makes the change of plan, if that is set, and prints the members.
func newMemberSubcommand(command *cobra.Command, plan memberPlanner) (*cobra.Command, *memberOptions) {
	options := &memberOptions{}
	options.addTo(command)
	flags := command.Flags()
	flags.DurationVar(&options.timeout, "timeout", 10*time.Minute, "timeout of the whole command")
	if plan != nil {
		flags.BoolVar(&options.skipsWait, "no-wait", false, "return once the change is recorded")
	}
	command.RunE = func(command *cobra.Command, names []string) error {
		if options.timeout <= 0 {
			return fmt.Errorf("--timeout %v must be positive", options.timeout)
		}
		ctx, cancel := context.WithTimeout(command.Context(), options.timeout)
		defer cancel()
		config, dialer, err := connectToMembers(ctx, options.configPath, options.contacts)
		if err != nil {
			return err
		}
		defer dialer.Close()
		dialer.AdoptFounders(ctx)
		if plan != nil {
			planned, err := plan(options, config, dialer.GetMembers(), names)
			if err != nil {
				return err
			}
			if err := options.applyPlan(ctx, command, dialer, planned); err != nil {
				return err
			}
		}
		return printResult(command, memberResult{listMemberRows(dialer.GetMembers())}, writeMembers)
	}
	return command, options
}

// connectToMembers returns a dialer that knows the current members. The caller must close it.
func connectToMembers(ctx context.Context, configPath string, contacts []string) (*cluster.Config, *node.Dialer, error) {
	config, err := cluster.Load(configPath)
	if err != nil {
		return nil, nil, err
	}
	dialer, err := newNodeDialer(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	if err := dialer.RefreshMembers(ctx, trimElements(contacts)...); err != nil {
		return nil, nil, errors.Join(err, dialer.Close())
	}
	return config, dialer, nil
}

func (o *memberOptions) applyPlan(ctx context.Context, command *cobra.Command, dialer *node.Dialer, plan memberPlan) error {
	if err := dialer.ChangeMembers(ctx, plan.viewIndex, plan.change); err != nil || o.skipsWait {
		return err
	}
	added := dialer.GetMembers().FindNode(plan.change.Add.Name)
	if added.State == membership.StateJoining && !isJSON(command) {
		command.PrintErrf("waiting until %s runs at %s and has caught up\n", added.Name, added.Address)
	}
	if err := dialer.WaitForMembers(ctx, plan.change.Add.Name, plan.change.Remove); err != nil {
		return fmt.Errorf("the change is recorded, and continues without this command; `genpin status` shows what it waits for: %w", err)
	}
	return nil
}

func (o *memberOptions) planAddition(config *cluster.Config, _ membership.Cluster, names []string) (memberPlan, error) {
	added := o.added
	if listed := config.FindNode(names[0]); listed != nil && cmp.Or(added.Role, listed.Role) == listed.Role {
		added.Role = listed.Role
		added.Set = cmp.Or(added.Set, listed.Set)
	}
	switch {
	case added.Role == cluster.RoleStore:
		return memberPlan{}, errors.New("a store host needs no command: start it, and move shards to it with `genpin shards`")
	case !added.Role.HasRaftGroups() && added.Role != cluster.RoleGateway:
		return memberPlan{}, fmt.Errorf("--role is %q, expected outbox, coordinator or gateway", added.Role)
	case added.Set != 0 && added.Role != cluster.RoleOutbox:
		return memberPlan{}, errors.New("--set applies only to an outbox node")
	case o.isObserver && added.Role != cluster.RoleOutbox:
		return memberPlan{}, errors.New("--observer applies only to an outbox node")
	case added.Set < 0 || added.Set >= len(config.Outbox.Sets):
		return memberPlan{}, fmt.Errorf("--set is %d, expected 0 to %d", added.Set, len(config.Outbox.Sets)-1)
	}
	plan := memberPlan{viewIndex: node.GetViewIndex(added.Role, added.Set)}
	plan.change.IsGateway = added.Role == cluster.RoleGateway
	var err error
	plan.change.Add, err = o.describeAddedMember(config, names[0], "")
	if o.isObserver {
		plan.change.Add.State = membership.StateObserving
	}
	return plan, err
}

// describeAddedMember takes what the flags lack from the cluster file.
func (o *memberOptions) describeAddedMember(config *cluster.Config, name, defaultSite string) (membership.Member, error) {
	listed := cmp.Or(config.FindNode(name), &cluster.Node{})
	added := membership.Member{
		Name: name, Address: cmp.Or(o.added.Address, listed.Address), Site: cmp.Or(o.added.Site, listed.Site, defaultSite),
	}
	if added.Address == "" {
		return added, fmt.Errorf("--address is required, because the cluster file does not list %q", name)
	}
	return added, nil
}

func (o *memberOptions) planRemoval(config *cluster.Config, members membership.Cluster, names []string) (memberPlan, error) {
	name := names[0]
	plan := memberPlan{change: membership.Change{Remove: name}}
	isMember := func(view membership.View) bool { return view.FindByName(name).ID != 0 }
	wasMember := func(view membership.View) bool { return view.FindRemoved(name).ID != 0 }
	views := members.ListViews()
	if plan.viewIndex = slices.IndexFunc(views, isMember); plan.viewIndex >= 0 {
		return plan, nil
	}
	if members.FindNode(name).Name != "" || members.IsRemovedGateway(name) {
		return memberPlan{change: membership.Change{Remove: name, IsGateway: true}}, nil
	}
	if plan.viewIndex = slices.IndexFunc(views, wasMember); plan.viewIndex >= 0 {
		return plan, nil
	}
	return plan, fmt.Errorf("cluster %q has no outbox node, coordinator or gateway named %q; `genpin shards` empties a store host",
		config.ClusterID, name)
}

func (o *memberOptions) planReplacement(config *cluster.Config, members membership.Cluster, names []string) (memberPlan, error) {
	plan, err := o.planRemoval(config, members, names)
	if err == nil {
		site := cmp.Or(members.FindNode(names[0]).Site, members.FindNode(names[1]).Site, members.ListViews()[plan.viewIndex].FindRemoved(names[0]).Site)
		plan.change.Add, err = o.describeAddedMember(config, names[1], site)
	}
	return plan, err
}

func listMemberRows(members membership.Cluster) (rows []memberRow) {
	addRows := func(role cluster.Role, set *int, view membership.View, listed []membership.Member) {
		for _, member := range listed {
			rows = append(rows, memberRow{
				Name: member.Name, Role: role, Set: set, ID: member.ID, Address: member.Address, Site: member.Site,
				State: member.State.String(), Successor: view.FindByID(member.SuccessorID).Name,
			})
		}
	}
	for set, view := range members.OutboxSets {
		addRows(cluster.RoleOutbox, &set, view, view.ListAllMembers())
	}
	addRows(cluster.RoleCoordinator, nil, members.Coordinators, members.Coordinators.ListMembers())
	addRows(cluster.RoleGateway, nil, membership.View{}, members.ListGateways())
	return rows
}

func writeMembers(writer io.Writer, result memberResult) {
	fmt.Fprintln(writer, "NAME\tROLE\tADDRESS\tSITE\tSTATE")
	for _, row := range result.Members {
		role := string(row.Role)
		if row.Set != nil {
			role = fmt.Sprint("outbox set ", *row.Set)
		}
		state := row.State
		if row.Successor != "" {
			state += ", replaced by " + row.Successor
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", row.Name, role, row.Address, cmp.Or(row.Site, "-"), state)
	}
}
