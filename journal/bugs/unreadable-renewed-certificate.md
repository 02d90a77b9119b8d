# A renewed certificate was never read

- **Found by** an independent tester (a model).
- **Symptom.** Root copied `node.pem`, a connection arrived, and `chown` followed. The node kept the old certificate past its expiry.
- **Cause.** A failed read was remembered by inode, size and modification time, which `chown` keeps.
- **Fix.** Only a successful read is remembered. A refused file is read at each use, and logged once.
- **Test.** `bundle.TestCertificateIsReadAgainAfterAFailedRead`
