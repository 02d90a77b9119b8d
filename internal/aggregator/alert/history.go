package alert

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
)

const historyPageSize = 50

// formatCursor ascends as text in the order of snapshot.notifications.
func formatCursor(notification *savedNotification) string {
	return fmt.Sprintf("%020d.%s", notification.Created.UnixNano(), notification.ID)
}

// ListNotifications returns the page before cursor of what principal owns and may still see. The operator gets
// everybody's. An empty ruleID selects every rule, and an empty cursor the newest page.
func (s *Service) ListNotifications(
	principal *access.Principal, ruleID, cursor string,
) (*model.NotificationList, error) {
	if err := s.Table.ConfirmCurrent(); err != nil {
		return nil, err
	}
	list, ownKey := &model.NotificationList{Notifications: []model.Notification{}}, access.NewOwner(principal).GetKey()
	var last *savedNotification
	for _, notification := range slices.Backward(s.store.getSnapshot().notifications) {
		switch {
		case !principal.IsOperator() && notification.OwnerKey != ownKey:
		case ruleID != "" && notification.RuleID != ruleID:
		case cursor != "" && formatCursor(notification) >= cursor:
		case !notification.isVisible(principal.GetScope()):
		case len(list.Notifications) == historyPageSize:
			list.NextCursor = formatCursor(last)
			return list, nil
		default:
			list.Notifications, last = append(list.Notifications, notification.Notification), notification
		}
	}
	return list, nil
}
