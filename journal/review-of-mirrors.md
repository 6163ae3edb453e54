# A review of mirrors

It found [bug 1130](bugs/1130-mirrors-before-the-format.md).
