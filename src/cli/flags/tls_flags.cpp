// The flags of certs, and the TLS flags that other commands share.
#include "cli/flags/tls_flags.h"

#include "cli/tls/certs_commands.h"

namespace waybill {

void AddServerSecurityFlags(CLI::App& command, ServerSecurity& security) {
  command.add_option("--tls-dir", security.tls_directory,
                     "This host's directory from `waybill certs`; every port then uses TLS");
  command.add_flag("--insecure", security.is_insecure,
                   "Without --tls-dir, allow listening beyond loopback, open to everyone");
}

CLI::Option* AddAdminTlsFlag(CLI::App& command, std::string& tls_directory) {
  return command.add_option("--tls-dir", tls_directory,
                            "An administrator's or a coordinator's directory from `waybill certs`");
}

void AddCertsCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("certs", "Manage a cluster's CA and TLS certificates");
  auto& options = commands.CreateOptions<CertsOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    CLI::App& command = commands.AddCommand(
        group, name, description, [&options, run](auto format) { return run(options, format); });
    command.add_option("--ca-dir", options.authority_directory, "Directory of the CA")->required();
    return &command;
  };
  CLI::App* const create =
      add_command("create", "Create a CA, and a certificate for each host", RunCertsCreate);
  CLI::App* const add = add_command("add", "Create certificates for more hosts", RunCertsAdd);
  CLI::App* const renew =
      add_command("renew", "Replace certificates and their keys", RunCertsRenew);
  CLI::App* const rotate =
      add_command("rotate-ca", "Take one step in replacing the CA", RunCertsRotateCa);
  add_command("list", "List the certificates and when they expire", RunCertsList);

  for (CLI::App* command : {create, add}) {
    command->add_option("--node", options.nodes, "NAME=HOST[,HOST...] or HOST of storage nodes");
    command->add_option("--coordinator", options.coordinators,
                        "NAME=HOST[,HOST...] or HOST of coordinators with their etcd members");
    command->add_option("--admin", options.administrators,
                        "NAME of certificates for init, recover and coordinator replace");
  }
  renew->add_option("names", options.renewed_names, "By default, every certificate");
  rotate
      ->add_option("step", options.rotation_step,
                   "begin trusts a new CA, switch reissues by it, and finish drops the old one")
      ->check(CLI::IsMember({"begin", "switch", "finish"}))
      ->required();
  for (CLI::App* command : {create, add, renew, rotate}) {
    command->add_option("--days", options.valid_day_count, "Days until a new certificate expires")
        ->check(MakeRangeValidator(1, kMaxValidDayCount))
        ->capture_default_str();
  }
}

}  // namespace waybill
