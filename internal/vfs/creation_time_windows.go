package vfs

import "syscall"

func (f osFile) GetCreationTime() (int64, error) {
	var information syscall.ByHandleFileInformation
	if err := syscall.GetFileInformationByHandle(syscall.Handle(f.Fd()), &information); err != nil {
		return 0, err
	}
	return information.CreationTime.Nanoseconds(), nil
}
