# The documented PySpark command found no file system

ID: connectors 9. Found by: an independent tester (a model).

- **Symptom.** `No FileSystem for scheme "listguard"`.
- **Cause.** Only a service file registered the scheme, and PySpark's JVM evidently reads those before `--jars` is visible.
- **Fix.** The generated core-site.xml and the manual set `fs.listguard.impl`.
- **Test.** CI has no PySpark. `DefaultCommitterIT.generatedConfigurationNamesTheFileSystem` checks the key, and the tester's script runs the command.
- **Cost.** None.
